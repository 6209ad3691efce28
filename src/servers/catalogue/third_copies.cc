#include "servers/catalogue/third_copies.h"

#include "client/locate/locator.h"
#include "replica/skipped_numbers.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/renewal.h"

namespace wick::files {
namespace {

constexpr Duration kFollowEvery = 1s;
constexpr Duration kCommitEvery = 200ms;
constexpr Duration kCallTime = 2s;
constexpr int kMostStepsBack = 16;
constexpr size_t kPage = 256;
// A new leader follows on from this many files back, so that the latest need not wait for the sweep.
constexpr uint64_t kLookBack = 1 << 14;

// Large files take turns among themselves, so that they never hold up small ones. The sweep gets at most half
// of the turns of either kind.
constexpr uint64_t kLeastLargeSize = 4 << 20;
constexpr size_t kLargeAtOnce = 4;
constexpr size_t kSmallAtOnce = 64;
constexpr size_t kMostWaiting = 256;
constexpr size_t kMostUncommitted = 1024;

constexpr Duration kLeastSweepRest = 2s;
constexpr Duration kLongestSweepRest = 1min;
constexpr int kSweepRestFactor = 10;
constexpr size_t kDropWidth = 16;

// The holders of a file that has two, and should have three.
std::optional<Places> pair_of(const proto::FileRecord& record) {
  const Result<Content> content = Content::parse(record.content());
  if (!content || record.carried() || content->places.size() != kCopies) return std::nullopt;
  return content->places;
}

class ThirdCopies {
 public:
  ThirdCopies(ServerContext& context, Group& group, UsageSurvey& survey)
      : context_(context), group_(group), survey_(survey) {
    threads_.spawn([this] { keep_committing(); });
    threads_.spawn([this] { keep_sweeping(); });
  }

  [[noreturn]] void keep_following() {
    std::optional<uint64_t> after;
    for (;; loop_.sleep_for(kFollowEvery)) {
      if (!after) after = group_.query([&](View& view) { return recent_file(view); }).value_or(0);
      if (const Result<uint64_t> reached = copy_from(*after, Pass::following)) after = *reached;
    }
  }

 private:
  enum class Pass : uint8_t { following, sweeping };

  Result<uint64_t> recent_file(View& view) const {
    const uint64_t last = number_at(view, kSequenceKey) + skipped_numbers(view);
    return object_number(group_.id(), ObjectKind::file, last - std::min(last, kLookBack));
  }

  // The result stays as it is, so that those who block can go on using it.
  std::shared_ptr<const Placement> look() {
    return std::make_shared<Placement>(context_, survey_, proto::HolderTotals());
  }

  // Returns the file after which the next pass should begin: before any that has yet to reach its holders.
  Result<uint64_t> copy_from(uint64_t after, Pass pass) {
    std::optional<uint64_t> resume;
    for (size_t found = kPage; found == kPage; loop_.yield()) {
      const FileRecords page = WICK_TRY(
          group_.query([&](View& view) -> Result<FileRecords> { return records_after(view, after, kPage); }));
      std::shared_ptr<const Placement> placement;
      for (const auto& [file, record] : page) {
        if (record.carried() && !resume) resume = after;
        after = file;
        const std::optional<Places> pair = pair_of(record);
        if (!pair) continue;
        if (!placement) placement = look();
        if (placement->third_for(*pair, 0) == nullptr) {
          is_behind_ = true;
        } else {
          start(file, record, placement, pass);
        }
      }
      found = page.size();
    }
    return resume.value_or(after);
  }

  void start(uint64_t file, const proto::FileRecord& record, std::shared_ptr<const Placement> placement,
             Pass pass) {
    const bool is_large = record.size() >= kLeastLargeSize;
    changed_.wait_for([&] { return std::cmp_less(made_.moves_size(), kMostUncommitted); });
    Semaphore::Held place = pass == Pass::following
                                ? followed_.acquire()
                                : swept_.acquire(is_large ? kSmallAtOnce / kLargeAtOnce : 1);
    if (!copying_.try_emplace(file).second) return;
    threads_.spawn(
        [this, file, record, is_large, placement = std::move(placement), place = std::move(place)] {
          Result<proto::CopyMove> made = copy(file, record.base(), *placement, is_large ? large_ : small_);
          if (made) {
            copying_[file] = made->to().server();
            *made_.add_moves() = std::move(*made);
          } else {
            copying_.erase(file);
            is_behind_ |= made.error().code != Code::not_found;
          }
          changed_.notify_all();
        });
  }

  // The nearest of the versions that a file was edited from to have a third holder, or to be about to.
  Result<Content> lender_of(uint64_t file, uint64_t base) {
    for (int step = 0; step < kMostStepsBack; ++step) {
      if (kind_of(base) != ObjectKind::file || group_of(base) < kFirstNameGroup ||
          group_of(base) >= kMostGroups)
        break;
      const auto third = [&] {
        return base < file && copying_.contains(base) ? copying_.at(base) : ServerId(0);
      };
      changed_.wait_for([&] { return third().has_value(); });
      const ServerId coming = *third();
      proto::FileReference request;
      request.set_file(base);
      const Via via = context_.to_group(group_of(base), loop_.now() + kCallTime);
      const auto record =
          WICK_TRY(proto::LedgerStub(context_.kernel()).describe(context_.keys.server_pass(), request, via));
      Content content = WICK_TRY(Content::parse(record.content()));
      if (coming != 0 && content.places.size() < kMostCopies) content.places.push_back(coming);
      if (content.places.size() == kMostCopies) return content;
      base = record.base();
    }
    return fail(Code::not_found);
  }

  // `not_found` if the file needs no copy any more.
  Result<proto::CopyMove> copy(uint64_t file, uint64_t base, const Placement& placement, Semaphore& turns) {
    const Result<Content> lender = lender_of(file, base);
    const Semaphore::Held turn = turns.acquire();
    const auto record = WICK_TRY(group_.query([&](View& view) { return read_record(view, file); }));
    const std::optional<Places> pair = pair_of(record);
    if (!pair) return fail(Code::not_found);
    const Placement::Target* to =
        placement.third_for(*pair, record.size(), lender ? lender->places : Places());
    if (to == nullptr) return fail(Code::no_space);
    return placement.copy_to(*to, file, record, Need::third_copy, lender ? view_of(lender->blob) : "");
  }

  void keep_committing() {
    while (true) {
      changed_.wait_for([&] { return made_.moves_size() > 0; });
      changed_.wait_for([&] { return std::cmp_greater_equal(made_.moves_size(), kMostUncommitted); },
                        loop_.now() + kCommitEvery);
      const proto::CopyMoves made = std::exchange(made_, {});
      const size_t added = made.moves_size() - commit_moves(group_, made).size();
      is_behind_ |= std::cmp_less(added, made.moves_size());
      added_ += added;
      loop_.counter("file_third_copies_total") += static_cast<int64_t>(added);
      for (const proto::CopyMove& move : made.moves()) copying_.erase(move.file());
      changed_.notify_all();
    }
  }

  // Whether some pair's files could get their third copies now.
  Result<bool> can_add_any() {
    const auto totals =
        WICK_TRY(group_.query([](View& view) -> Result<proto::HolderTotals> { return holder_totals(view); }));
    const std::shared_ptr<const Placement> placement = look();
    bool can = false;
    for (const proto::HolderTotal& total : totals.totals()) {
      if (total.third() != 0) continue;
      (placement->third_for(places_of(total), 0) != nullptr ? can : is_behind_) = true;
    }
    return can;
  }

  // New files keep the totals of pairs above zero, so those alone are reason only for a rare sweep.
  void keep_sweeping() {
    Instant due_anyway = loop_.now();
    for (Duration rest = kLeastSweepRest;; loop_.sleep_for(rest)) {
      if (!can_add_any().value_or(false) || !(is_behind_ || loop_.now() >= due_anyway)) {
        rest = kLeastSweepRest;
        continue;
      }
      const Instant started = loop_.now();
      const uint64_t added_before = added_;
      is_behind_ = false;
      if (!copy_from(0, Pass::sweeping)) is_behind_ = true;
      const Duration scaled = kSweepRestFactor * (loop_.now() - started);
      rest = std::clamp(added_ > added_before ? kLeastSweepRest : scaled, kLeastSweepRest, kLongestSweepRest);
      due_anyway = loop_.now() + std::clamp<Duration>(kSweepRestFactor * scaled, 10s, 1h);
    }
  }

  ServerContext& context_;
  Loop& loop_ = context_.loop();
  Group& group_;
  UsageSurvey& survey_;
  // From its start until its commit, each with its server once that has the bytes.
  std::map<uint64_t, std::optional<ServerId>> copying_;
  proto::CopyMoves made_;
  bool is_behind_ = true;  // Some file may have been passed over.
  uint64_t added_ = 0;
  Signal changed_{loop_};
  Semaphore followed_{loop_, kMostWaiting};
  Semaphore swept_{loop_, kSmallAtOnce / 2};
  Semaphore small_{loop_, kSmallAtOnce};
  Semaphore large_{loop_, kLargeAtOnce};
  Threads threads_{loop_};
};

}  // namespace

void make_third_copies(ServerContext& context, Group& group, UsageSurvey& survey) {
  ThirdCopies(context, group, survey).keep_following();
}

Result<uint64_t> drop_surplus(ServerContext& context, Group& group, const proto::Surplus& surplus) {
  if (std::cmp_greater(surplus.files_size(), kPage))
    return fail(Code::too_large, "too many files in one call");
  proto::CopyMoves drops;
  std::map<uint64_t, uint64_t> sizes;
  uint64_t bytes = 0;
  WICK_TRY(parallel_for(context.loop(), surplus.files_size(), kDropWidth, [&](size_t index) -> Result<void> {
    const uint64_t file = surplus.files(static_cast<int>(index));
    const auto record = group.query([&](View& view) { return read_record(view, file); });
    if (!record || bytes >= surplus.bytes()) return {};
    const Result<Content> content = Content::parse(record->content());
    if (!content || !is_surplus(*context.session.locator().known(), content->places, surplus.server()))
      return {};
    bytes += sizes[file] = record->size();
    if (Result<proto::CopyMove> drop = plan_drop(context, file, *record, surplus.server())) {
      *drops.add_moves() = std::move(*drop);
    } else {
      bytes -= record->size();
    }
    return {};
  }));
  const std::vector<uint64_t> refused = commit_moves(group, drops);
  for (const uint64_t file : refused) bytes -= sizes[file];
  context.loop().counter("file_third_copies_dropped_total") += drops.moves_size() - std::ssize(refused);
  return bytes;
}

}  // namespace wick::files
