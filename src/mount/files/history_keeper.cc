#include "mount/files/history_keeper.h"

#include <fmt/format.h>

#include "client/claims/claimant.h"
#include "client/files/hash_tree.h"
#include "mount/files/late_log.h"
#include "protocol/retry.h"

namespace wick::mount {
namespace {

constexpr size_t kMostReported = 8;
constexpr size_t kMostHomes = 32;
// Beyond this many at once, a draft gets one try and does not wait for the servers, or for room on them.
constexpr long kMostWaiting = 1024;
constexpr Duration kRetryPause = 1s;
// For a chunk of an interim copy. Once one has not come, the rest are taken only if this machine has them.
constexpr Duration kPatienceWithChunk = 1s;
// Of a larger file such a copy has only the chunks that were written, or a program that kept trying would
// fill this disk too.
constexpr uint64_t kLargestCopiedWhole = 1 << 20;

constexpr std::string_view kAwaited = "what was written will be in `wick history` once the servers have it";

struct Home {
  Capability directory;
  // The path from that directory to the draft's name.
  std::string path;
};

// A tree may stay over its quota for days. Each try would store the bytes again, and the last would refill
// it.
bool is_worth_waiting_out(const Error& error) { return may_pass(error) && error.code != Code::over_quota; }

// The directory in which the draft was, and then the nearest above it and the top, in case that one has been
// removed or revoked.
std::vector<Home> homes_of(const Place& place, const Capability& root) {
  std::vector<Home> homes;
  for (InodeRef each = place.parent; each && each->id != kRootId && homes.size() < kMostHomes;
       each = each->parent ? each->parent : each->directory->last_parent.lock())
    homes.push_back({each->entry.capability, Place{each, place.name}.path()});
  homes.push_back({root, "/" + place.name});
  return homes;
}

// What can still be read of a draft from that offset on, with zeros for the rest.
Result<std::unique_ptr<Draft>> remains_of(const Client& client, Draft& draft, uint64_t from) {
  std::unique_ptr<Draft> remains = Files(client).draft();
  for (uint64_t offset = from, size = 0; offset < draft.size(); offset += size) {
    size = files::kChunkSize - offset % files::kChunkSize;
    const Result<Bytes> bytes = draft.read(offset, size);
    if (!bytes && may_pass(bytes.error())) return fail(bytes.error());
    if (bytes) WICK_TRY(remains->write(offset - from, bytes->view()));
    client.session.loop().yield();
  }
  return remains;
}

// Bytes that are in memory are given whatever the deadline.
std::optional<Bytes> read_by(Loop& loop, Draft& draft, uint64_t offset, size_t size, Instant deadline) {
  std::optional<Bytes> chunk;
  Threads reading(loop);
  reading.spawn([&] {
    if (Result<Bytes> bytes = draft.read(offset, size)) chunk = *std::move(bytes);
  });
  loop.yield();
  reading.join(deadline);
  return chunk;
}

}  // namespace

struct HistoryKeeper::Case {
  // The draft, and what it was when it was given up.
  struct Work {
    Entry entry;
    std::shared_ptr<Draft> draft;
    std::shared_ptr<void> hold;
    std::vector<Home> homes;
    Changes changes;
    uint64_t unsaved_from = 0;
    bool is_partial = false;
    bool is_homeless = false;  // Every one of those directories has been removed or revoked.
    std::optional<LateLog> late_log = std::nullopt;
    std::function<void()> before_waiting = [] {};  // For the servers, or for room on them.
  };

  // The version that the draft began from may have been erased during a long outage.
  static Result<Upload> upload(const Client& client, Work& work) {
    Result<Upload> whole = work.draft->upload();
    if (whole || may_pass(whole.error()) || work.is_partial) return whole;
    std::unique_ptr<Draft> remains = WICK_TRY(remains_of(client, *work.draft, work.unsaved_from));
    if (remains->size() == 0) return whole;
    work.draft = std::move(remains);
    work.is_partial = true;
    return work.draft->upload();
  }

  // False if the servers do not have it.
  bool save(const Client& client, Work& work, bool patient) {
    const auto patiently = [&](const auto& attempt) {
      return retry({client.session.loop(), kRetryPause}, std::cref(attempt), [&](const Error& error) {
        if (!patient || !is_worth_waiting_out(error)) return false;
        work.before_waiting();
        return true;
      });
    };
    if (work.late_log && patiently([&] { return work.late_log->save(client); })) {
      remedy = "it has been saved since";
      return true;
    }
    const Entry& entry = work.entry;
    for (const Home& home : work.homes) {
      const Result<Entry> kept = patiently([&]() -> Result<Entry> {
        NameOptions options = {.mode = entry.mode, .modified = entry.modified, .unfinished = true};
        const Target target = {home.directory, {entry.name}};
        if (work.draft == nullptr) return Names(client).link(target, entry.capability, options);
        return Names(client).save(target, WICK_TRY(upload(client, work)), options);
      });
      remedy = kept ? fmt::format("`wick restore {} {}` brings back what was written", quoted_name(home.path),
                                  kept->version)
                    : "it could not be kept in the history either: " + kept.error().message;
      if (kept && work.is_partial) remedy += ", but not the parts that the servers no longer have";
      if (kept || (kept.error().code != Code::not_found && kept.error().code != Code::bad_capability))
        return kept.has_value();
    }
    work.is_homeless = true;
    return false;
  }

  // The servers still have the rest of a log, and every refused line would otherwise cost a copy of it all.
  // Gives the copy's path, and what to say of it.
  static std::pair<std::string, std::string> copy(Loop& loop, const LastResorts& resorts, const Work& work,
                                                  bool is_interim) {
    const std::shared_ptr<Draft> draft = work.draft;
    const uint64_t from =
        work.is_partial || work.is_homeless ? 0 : std::min(work.unsaved_from, draft->size());
    bool has_gaps = false;
    bool is_sparse = false;
    const auto next = [&](uint64_t offset) {
      if (!is_interim || draft->size() <= kLargestCopiedWhole || from + offset >= draft->size())
        return offset;
      const uint64_t written = work.changes.next_written(from + offset);
      const uint64_t start = std::max(from + offset, written - written % files::kChunkSize) - from;
      is_sparse |= start > offset;
      return start;
    };
    const auto read = [&](uint64_t offset) {
      offset += from;
      const size_t size = std::min(files::kChunkSize - offset % files::kChunkSize, draft->size() - offset);
      const Instant soon = loop.now() + (has_gaps ? Duration() : kPatienceWithChunk);
      const std::optional<Bytes> bytes = read_by(loop, *draft, offset, size, is_interim ? soon : kNever);
      has_gaps |= !bytes;
      return bytes ? *bytes : Bytes(std::string(size, '\0'));
    };
    const Result<std::string> path = resorts.keep_copy({work.entry.name, draft->size() - from, next, read});
    if (!path) return {"", path.error().message};
    return {
        *path,
        fmt::format("what was {} is in {}{}", from > 0 ? "added" : "written", quoted_name(*path),
                    has_gaps || is_sparse ? ", with zeros for the parts that were left on the servers" : "")};
  }

  // The mount may end before the servers are back, so it does not wait for them with the only copy in memory.
  void keep_for_workstation(const Client& client, const LastResorts& resorts, Work& work, bool patient,
                            bool expects_to_wait, const std::function<void()>& on_safe) {
    Loop& loop = client.session.loop();
    std::optional<std::string> interim;
    work.before_waiting = [&] {
      if (interim || !work.draft) return;
      auto [path, said] = copy(loop, resorts, work, true);
      interim = std::move(path);
      remedy = fmt::format("{}; until then {}", kAwaited, said);
      resorts.write_to_system_log(text());
      on_safe();
    };
    if (patient && expects_to_wait) work.before_waiting();
    bool is_safe = save(client, work, patient);
    if (!is_safe && work.draft) {
      const auto [path, said] = copy(loop, resorts, work, false);
      remedy += "; " + said;
      is_safe = !path.empty();
    }
    if (is_safe && interim && !interim->empty()) resorts.remove_copy(*interim);
    resorts.write_to_system_log(text());
  }

  std::string text() const { return fmt::format("{}; {}", cause, remedy); }

  std::string cause;
  std::string remedy{kAwaited};
};

HistoryKeeper::HistoryKeeper(const Client& client, LastResorts resorts, bool for_job)
    : loop_(client.session.loop()),
      resorts_(std::move(resorts)),
      client_{client.session, client.login},
      claimant_(client.claimant),
      for_job_(for_job),
      ended_(std::make_shared<Signal>(loop_)) {
  // No name changes, so an attempt that has been fenced may still do this.
  client_.login.fence.reset();
  client_.login.instances.reset();
  client_.login.locks = nullptr;
}

void HistoryKeeper::keep(const Inode& inode) {
  const Writing& writing = *inode.writing;
  WICK_CHECK(writing.spoiled());
  // A file that its program had removed has no history, and a symlink has no bytes.
  if (!writing.spoiled_at().parent || !inode.is(EntryKind::file)) return;
  ++loop_.counter("mount_drafts_unfinished_total");
  const auto one = std::make_shared<Case>(Case{writing.failure().message});
  if (count_++ < kMostReported) reported_.push_back(one);
  Case::Work work = {.entry = inode.entry,
                     .draft = writing.draft,
                     .hold = writing.hold,
                     .homes = homes_of(writing.spoiled_at(), client_.login.root),
                     .changes = writing.changes(),
                     .unsaved_from = writing.changes().only_grow() ? writing.changes().base_size() : 0};
  work.entry.name = writing.spoiled_at().name;
  // A job may change no name after its end.
  if (!for_job_ && writing.is_log && writing.may_be_named_late && writing.draft &&
      may_pass(writing.failure()) && inode.parent == writing.spoiled_at().parent &&
      inode.entry.name == work.entry.name)
    work.late_log.emplace(inode);
  const bool is_at_risk = !for_job_ && work.draft;
  if (is_at_risk) ++*only_in_memory_;
  // The mount's own claimant may be refusing every change, but a former member's must still be refused.
  if (const auto own = claimant_.lock(); own && !own->memberships.empty()) {
    if (!client_.claimant) client_.claimant = std::make_shared<Claimant>(client_.session);
    client_.claimant->memberships = own->memberships;
  }
  client_.session.background().spawn([one, work = std::move(work), resorts = resorts_, client = client_,
                                      for_job = for_job_, ended = ended_,
                                      at_risk = is_at_risk ? only_in_memory_ : nullptr,
                                      expects_to_wait = is_worth_waiting_out(writing.failure())]() mutable {
    const bool patient = ended.use_count() < kMostWaiting;
    const auto on_safe = [&] {
      if (at_risk) --*std::exchange(at_risk, nullptr);
      ended->notify_all();
    };
    if (!for_job) {
      one->keep_for_workstation(client, resorts, work, patient, expects_to_wait, on_safe);
    } else if (!one->save(client, work, patient) && work.draft && work.is_homeless) {
      one->remedy += "; " + Case::copy(client.session.loop(), resorts, work, false).second;
    }
    on_safe();
    std::exchange(ended, nullptr)->notify_all();
  });
}

std::string HistoryKeeper::report(Instant deadline) {
  ended_->wait_for([this] { return ended_.use_count() == 1; }, deadline);
  ended_->wait_for([this] { return *only_in_memory_ == 0; });
  std::string line;
  for (const auto& one : reported_) line += (line.empty() ? "" : ". ") + one->text();
  if (count_ > reported_.size()) line += fmt::format(". So it is with {} more", count_ - reported_.size());
  return line;
}

}  // namespace wick::mount
