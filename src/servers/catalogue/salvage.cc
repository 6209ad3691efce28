#include "servers/catalogue/salvage.h"

#include <spdlog/spdlog.h>

#include "replica/skipped_numbers.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/copy_check.h"
#include "servers/catalogue/debts.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/salvage_entries.h"
#include "servers/catalogue/stray_copies.h"
#include "servers/common/growth.h"
#include "servers/storage/records.wick.h"

namespace wick::files {
namespace {

constexpr Duration kTellingTime = 5s;
constexpr Duration kFirstPause = 250ms;
constexpr Duration kLongestPause = 1min;
constexpr size_t kRecordsPerPage = 1024;
constexpr size_t kReinstatedAtOnce = 32;

proto::Salvaged read_salvaged(View& view) {
  return parse_record<proto::Salvaged>(view.get(kSalvagedKey).value_or(""));
}

// The numbers between the last file that was made and the latest skip, if no file has been made since that.
proto::NumberRange open_gap(View& view) {
  proto::NumberRange gap;
  gap.set_after(number_at(view, kSkipUsedKey) + number_at(view, kSequenceKey));
  gap.set_through(skipped_numbers(view));
  return gap;
}

std::vector<proto::NumberRange> gaps(View& view) {
  std::vector<proto::NumberRange> all{open_gap(view)};
  view.scan(kGapKeys, prefix_end(kGapKeys), [&](std::string_view /*key*/, std::string_view value) {
    all.push_back(parse_record<proto::NumberRange>(value));
    return true;
  });
  return all;
}

bool lies_in(const std::vector<proto::NumberRange>& gaps, uint64_t file) {
  return std::ranges::any_of(gaps, [&](const proto::NumberRange& gap) {
    return gap.after() < sequence_of(file) && sequence_of(file) <= gap.through();
  });
}

// Only changes that were given up can have used such a number, so the file is not one that was destroyed.
bool is_given_up(View& view, uint64_t file) {
  return lies_in(gaps(view), file) && !view.get(record_key(file)) && !view.get(reinstated_key(file));
}

}  // namespace

bool may_lack_records(View& view) {
  const uint64_t skipped = skipped_numbers(view);
  return skipped != 0 && skipped != read_salvaged(view).own();
}

bool has_mended_names(View& view) {
  return !may_lack_records(view) && read_salvaged(view).total() == read_doubt(view).skipped();
}

void note_numbers_given_up(Transaction& transaction) {
  const uint64_t skipped = skipped_numbers(transaction);
  if (skipped == 0 || skipped == number_at(transaction, kSkipUsedKey)) return;
  transaction.put(std::string(kGapKeys) + big_endian(skipped), open_gap(transaction).SerializeAsString());
  transaction.put(kSkipUsedKey, big_endian(skipped));
}

void Salvage::run() {
  const Finally deposed([&] { has_common_keys_ = false; });
  for (Duration pause = kFirstPause;;) {
    wanted_ = false;
    if (salvage()) {
      pause = kFirstPause;
      woken_.wait_for([&] { return wanted_; });
    } else if (!has_common_keys_) {
      context_.loop().sleep_for(kFirstPause);
    } else {
      context_.loop().sleep_for(std::exchange(pause, std::min(2 * pause, kLongestPause)));
    }
  }
}

Result<void> Salvage::hear_of_loss(uint64_t skipped) {
  WICK_TRY(raise_doubt(group_, skipped));
  wanted_ = true;
  woken_.notify_all();
  return {};
}

Result<void> Salvage::await_common_keys() {
  if (has_common_keys_ ||
      got_common_keys_.wait_for([&] { return has_common_keys_; }, context_.loop().now() + kFirstPause))
    return {};
  return fail(Code::busy, "the group is catching up with the others, after a recovery");
}

Result<void> Salvage::salvage() {
  proto::Salvaged done;
  uint64_t own = 0;
  uint64_t doubted = 0;
  WICK_TRY(group_.read([&](View& view) -> Result<void> {
    done = read_salvaged(view);
    own = skipped_numbers(view);
    doubted = read_doubt(view).skipped();
    return {};
  }));
  if (!has_common_keys_ && done.own() != own && done.searching() != own)
    WICK_TRY(relearn_common_keys(context_, group_.id()));
  has_common_keys_ = true;
  got_common_keys_.notify_all();
  if (done.own() == own && done.total() == doubted) return {};
  // The names have been mended, and only some copies are still to be found.
  if (done.searching() == own && done.total() == doubted) {
    WICK_TRY(adopt_stray_copies(context_, group_));
    done.set_own(own);
    return record(done);
  }

  proto::Collected all;
  all.set_skipped(WICK_TRY(collect_debts(context_, std::nullopt)));
  WICK_TRY(raise_doubt(group_, all.skipped()));
  const Survey found = WICK_TRY(survey());
  // A copy that cannot be adopted yet holds up erasing, but not the mending of names.
  Result<void> adopted;
  if (done.own() != own) {
    std::vector<const proto::NamedFile*> files;
    files.reserve(found.given_up.size());
    for (const auto& [number, file] : found.given_up) files.push_back(&file);
    WICK_TRY(parallel_for(context_.loop(), files.size(), kReinstatedAtOnce,
                          [&](size_t index) { return reinstate(*files[index]); }));
    adopted = adopt_stray_copies(context_, group_);
    WICK_TRY(for_each_name_group(context_, [&](GroupId group) -> Result<void> {
      const Via via = context_.to_group(group, context_.loop().now() + kTellingTime);
      WICK_TRY(proto::LedgerStub(context_.kernel()).tell_of_loss(context_.keys.server_pass(), all, via));
      return {};
    }));
    if (adopted) {
      done.set_own(own);
      WICK_TRY(record(done));
    } else {
      spdlog::warn("{} frees no space until it has found its files: {}", group_name(group_.id()),
                   adopted.error().message);
    }
  }
  const Result<void> rehomed = rehome(found);
  WICK_TRY(shelter_nameless(found));
  WICK_TRY(salvage_entries(context_, group_.id()));
  WICK_TRY(Result<void>(rehomed));
  done.set_total(all.skipped());
  if (!adopted) done.set_searching(own);
  WICK_TRY(record(done));
  spdlog::info("has mended the names of {}", group_name(group_.id()));
  return adopted;
}

Result<void> Salvage::record(const proto::Salvaged& done) {
  proto::CatalogueCommand command;
  *command.mutable_salvaged() = done;
  WICK_TRY(commit_to_catalogue(group_, command));
  return {};
}

Result<Salvage::Survey> Salvage::survey() {
  const auto lost =
      WICK_TRY(group_.query([](View& view) { return Result<decltype(gaps(view))>(gaps(view)); }));
  Survey survey;
  const auto take = [&](const proto::Mentions& page) {
    for (const proto::NamedFile& file : page.files()) {
      survey.named.emplace_back(file.file(), file.reference());
      if (!lies_in(lost, file.file())) continue;
      // An older generation would bring back capabilities that have been revoked.
      proto::NamedFile& latest = survey.given_up[file.file()];
      if (file.generation() >= latest.generation()) latest = file;
    }
    for (const proto::CountedName& name : page.names()) {
      if (name.set() != 0) survey.hard_linked.insert(name.file());
    }
    for (const proto::DirectoryHome& home : page.homes()) {
      home.name().empty() ? void(survey.records[home.directory()] = home)
                          : void(survey.homes.emplace(home.directory(), home));
    }
  };
  proto::GivenUpFiles wanted;
  wanted.set_group(group_.id());
  wanted.mutable_sequences()->Add(lost.begin(), lost.end());
  WICK_TRY(calls_.list(wanted, take));
  context_.loop().offload([&] { std::ranges::sort(survey.named); });
  return survey;
}

// If no server can have its bytes, the file is lost, and its names stay to show that.
Result<void> Salvage::reinstate(proto::NamedFile file) {
  if (!WICK_TRY(group_.query([&](View& view) -> Result<bool> { return is_given_up(view, file.file()); })))
    return {};
  if (file.size() > 0) {
    Content content = WICK_TRY(Content::parse(file.content()));
    const std::optional<Places> places = WICK_TRY(find_holders(context_, content));
    if (!places) return {};
    content.places = *places;
    file.set_content(content.wire());
  }
  proto::CatalogueCommand command;
  *command.mutable_reinstate() = std::move(file);
  WICK_TRY(commit_to_catalogue(group_, command));
  ++context_.loop().counter("files_reinstated_total");
  return {};
}

// One directory's mending may have to wait for that of one above it, so a failure does not stop the rest.
Result<void> Salvage::rehome(const Survey& survey) {
  Result<void> all;
  const auto ask = [&](auto operation, const proto::DirectoryHome& suspect) {
    if (auto one = calls_.mend(group_.id(), operation, suspect, suspect.directory()); !one)
      all = std::move(one);
  };
  for (size_t seen = 0; const auto& [directory, record] : survey.records) {
    const auto [first, end] = survey.homes.equal_range(directory);
    for (auto home = first; home != end; ++home) {
      if (home->second.parent() != record.parent()) ask(&proto::MendingStub::rehome, home->second);
    }
    if (first == end) ask(&proto::MendingStub::rehome, record);
    // One group's records are all of one moment, so a loop passes through at least two groups.
    if (group_of(record.parent()) != group_.id()) ask(&proto::MendingStub::break_loop, record);
    if (++seen % kRecordsPerPage == 0) context_.loop().yield();
  }
  return all;
}

Result<void> Salvage::shelter_nameless(const Survey& survey) {
  std::vector<uint64_t> suspects;
  uint64_t after = 0;
  do {
    const References counted = WICK_TRY(group_.query([&](View& view) -> Result<References> {
      return counted_references(view, doubted_files(view, after, kRecordsPerPage));
    }));
    for (const auto& reference : counted) {
      const uint64_t file = reference.first;
      // Any of a file's hard links is as good as the one that it has lost.
      if (std::ranges::binary_search(survey.named, reference) || survey.hard_linked.contains(file)) continue;
      if (suspects.empty() || suspects.back() != file) suspects.push_back(file);
    }
    if (after == 0 || suspects.size() + kRecordsPerPage > kFilesPerSearch)
      WICK_TRY(shelter(std::exchange(suspects, {})));
    context_.loop().yield();
  } while (after != 0);
  return {};
}

Result<void> Salvage::shelter(std::span<const uint64_t> suspects) {
  const auto nameless = WICK_TRY(reclaimer_.find_nameless(suspects));
  for (const auto& [number, lost] : nameless) {
    proto::NamedFile file;
    file.set_file(number);
    file.set_size(lost.record.size());
    file.set_content(lost.record.content());
    for (const uint64_t reference : lost.references) {
      file.set_reference(reference);
      WICK_TRY(calls_.mend(group_.id(), &proto::MendingStub::shelter, file, number));
    }
  }
  return {};
}

}  // namespace wick::files
