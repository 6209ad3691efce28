#include "mount/writers.h"

#include <algorithm>
#include <csignal>
#include <ranges>
#include <set>

#include "mount/detached.h"
#include "mount/proc_folder.h"

namespace wick::mount {
namespace {

constexpr size_t kMaxWriters = 64;
constexpr size_t kMaxWatched = 1024;
constexpr size_t kMostDescriptorsOnLoop = 256;
constexpr size_t kMostPageTablesOnLoop = 512;  // In KiB. A stand-in for the number of its mappings.
constexpr Duration kFirstSearchLimit = 1s;
constexpr Duration kLastSearchLimit = 16s;

// Runs `search(proc)` over these processes and their descendants, where it may be left behind, and then gives
// an empty value. That happens soon only if one is in `execve`, which may be waiting for us. Otherwise the
// machine is only busy, and a guess could publish half a file or drop a whole one.
template <typename Search>
auto search_aside(const Processes& processes, const std::vector<pid_t>& searched, const Search& search) {
  using Value = std::invoke_result_t<Search, const ProcFolder&>;
  const std::shared_ptr<const ProcFolder>& proc = processes.folder();
  const auto in_execve = [&](pid_t process) { return is_in_execve(proc->read(process, "status")); };
  for (Duration limit = kFirstSearchLimit; limit <= kLastSearchLimit; limit *= 2) {
    auto found = std::make_shared<Value>();
    if (run_detached(processes.loop(), processes.loop().now() + limit, [=] { *found = search(*proc); }))
      return std::move(*found);
    if (std::ranges::any_of(searched, in_execve) ||
        std::ranges::any_of(proc->descendants(searched), in_execve))
      break;
  }
  return Value();
}

bool writes_through(const ProcFolder& proc, pid_t process, std::string_view descriptor, uint64_t number) {
  const std::string info = proc.read(process, fmt::format("fdinfo/{}", descriptor));
  return field(info, "ino") == number && (field(info, "flags", 8) & O_ACCMODE) != O_RDONLY;
}

bool has_descriptor(const ProcFolder& proc, pid_t process, uint64_t number) {
  return std::ranges::any_of(proc.list(process, "fdinfo"), [&](const std::string& name) {
    return writes_through(proc, process, name, number);
  });
}

// A read-only one does not hold the file back, but can be made writable at any time.
enum class Mapping : uint8_t { none, read_only, writable };

Mapping mapping_of(const ProcFolder& proc, pid_t process, uint64_t number) {
  Mapping found = Mapping::none;
  if (is_in_execve(proc.read(process, "status"))) return found;
  const std::string column = fmt::format(" {} ", number);
  std::istringstream lines(proc.read(process, "maps"));
  for (std::string line; std::getline(lines, line);) {
    const std::string rights = line.substr(line.find(' ') + 1, 4);
    if (line.contains(column) && rights.ends_with('s'))
      found = std::max(found, rights.starts_with("r-") ? Mapping::read_only : Mapping::writable);
  }
  return found;
}

bool holds(const ProcFolder& proc, pid_t writer, uint64_t number, bool mappable) {
  return has_descriptor(proc, writer, number) ||
         (mappable && mapping_of(proc, writer, number) == Mapping::writable);
}

enum class Stream : uint8_t { other, output, error };

Stream stream_of(const ProcFolder& proc, pid_t process, uint64_t number) {
  if (writes_through(proc, process, "1", number)) return Stream::output;
  return writes_through(proc, process, "2", number) ? Stream::error : Stream::other;
}

}  // namespace

void Writers::opened_by(pid_t thread, int flags) {
  mappable_ = mappable_ || (flags & O_ACCMODE) == O_RDWR;
  note(thread);
}

void Writers::written_by(pid_t thread) {
  awaits_more_ = false;
  for (const pid_t child : processes_.folder()->children(thread)) {
    if (written_beside_.size() == kMaxWatched) written_beside_.erase(std::prev(written_beside_.end()));
    written_beside_.insert(child);
  }
  note(thread);
}

// Linux does not say whose pages these are. From 6.16 a dying process waits here until its own have been
// written, which shows the forks of one that could not be traced.
void Writers::written_through_mapping() {
  mapping_written_ = true;
  for (const auto& [process, mapper] : mappers_) {
    if (mapper.traced()) continue;
    for (const pid_t child : processes_.folder()->descendants({process})) {
      const std::optional<Death> death = death_of(*processes_.folder(), child);
      killed_ = killed_ || (death && death->only_forked && !death->over && !is_dismissal(death->signal));
    }
  }
}

void Writers::clear() {
  threads_.clear();
  mappers_.clear();
  written_beside_.clear();
  mapping_written_ = false;
}

void Writers::note(pid_t thread) {
  if (thread == 0 || threads_.contains(thread)) return;
  // The lowest is most likely the opener, and the next most likely to have ended.
  if (threads_.size() == kMaxWriters) threads_.erase(std::next(threads_.begin()));
  threads_.emplace(thread, processes_.process_of(thread));
}

std::vector<pid_t> Writers::all() const {
  const auto processes = threads_ | std::views::values;
  const std::set<pid_t> distinct(processes.begin(), processes.end());
  return {distinct.begin(), distinct.end()};
}

bool Writers::includes(pid_t process) const { return std::ranges::binary_search(all(), process); }

// A lone thread that is waiting here cannot enter `execve`, so it needs no search aside. Nor can anything
// lock its memory, unless that is still its parent's, as after `vfork`.
bool Writers::is_alone(pid_t process, std::string_view status) const {
  const ProcFolder& proc = *processes_.folder();
  return field(status, "Threads") == 1 && field(status, "FDSize") <= kMostDescriptorsOnLoop &&
         !is_in_execve(status) && all() == std::vector{process} && proc.descendants({process}).empty() &&
         (!mappable_ || (field(status, "VmPTE") <= kMostPageTablesOnLoop && !has_only_forked(proc, process)));
}

bool Writers::last_close(pid_t thread, bool empty) {
  const ProcFolder& proc = *processes_.folder();
  const std::string status = proc.read(thread, "status");
  const auto process = static_cast<pid_t>(field(status, "Tgid"));
  const bool is_writer = threads_.contains(thread) || includes(process);
  if (const std::optional<Death> death = is_exiting(status) ? death_of(proc, thread) : std::nullopt) {
    killed_ = killed_ || is_writer;
    if (!is_writer) heir_died(*death, empty);
    return false;
  }
  if (is_alone(process, status)) return !holds(proc, process, number_, mappable_);
  // An heir knows nothing of the others that inherited the file.
  return is_writer && !can_write(empty);
}

// Its own descriptors have gone by now, so its parent's tell what the file was to it.
void Writers::heir_died(const Death& death, bool empty) {
  if (death.signal == SIGPIPE) return;
  const Stream stream =
      search_aside(processes_, {death.parent}, [parent = death.parent, number = number_](const auto& proc) {
        return stream_of(proc, parent, number);
      });
  if (stream == Stream::error) return;
  if (is_dismissal(death.signal)) {
    // A parent that wrote beside its child was not waiting for that child's output. What remains is a command
    // that was cut short, as by `timeout`.
    const bool helper = death.in_background || death.only_forked || written_beside_.contains(death.process);
    awaits_more_ = awaits_more_ || !helper;
  } else if (death.signal == SIGKILL && death.parent == 1) {
    awaits_more_ = awaits_more_ || empty;  // A job's leftovers are killed when its command ends.
  } else {
    awaits_more_ = true;
    killed_ = killed_ || (!empty && (stream == Stream::output || mapping_written_));
  }
}

bool Writers::can_write(bool empty) const {
  return search_aside(
      processes_, all(), [=, writers = all(), number = number_, mappable = mappable_](const auto& proc) {
        const auto is_holder = [&](pid_t writer) { return holds(proc, writer, number, mappable); };
        // Any other descriptor of a file that has been written was probably inherited by accident, and may
        // stay open for days.
        const auto was_given = [&](pid_t heir) {
          return empty ? has_descriptor(proc, heir, number) : stream_of(proc, heir, number) != Stream::other;
        };
        return std::ranges::any_of(writers, is_holder) ||
               std::ranges::any_of(proc.descendants(writers), was_given);
      });
}

void Writers::watch_if_mapping(pid_t thread) {
  if (!mappable_) return;
  const std::string status = processes_.folder()->read(thread, "status");
  const auto process = static_cast<pid_t>(field(status, "Tgid"));
  if (is_exiting(status) || is_in_execve(status) || mappers_.contains(process)) return;
  if (is_alone(process, status) && mapping_of(*processes_.folder(), process, number_) == Mapping::none)
    return;
  if (mappers_.size() == kMaxWatched) forget_former_mappers();
  struct Found {
    bool searched = false;
    std::optional<Mapper> mapper;
  };
  const auto search = [process, number = number_](const ProcFolder& proc) -> Found {
    if (mapping_of(proc, process, number) == Mapping::none || has_descriptor(proc, process, number))
      return {true};
    return {true, Mapper(proc, process)};
  };
  Found found = search_aside(processes_, {process}, search);
  if (!found.searched || (found.mapper && mappers_.size() == kMaxWatched)) {
    mapper_lost_ = true;
  } else if (found.mapper) {
    note(thread);
    mappers_.emplace(process, *std::move(found.mapper));
  }
}

void Writers::forget_former_mappers() {
  std::vector<pid_t> former;
  for (const pid_t process : mappers_ | std::views::keys) {
    const auto unmapped = [process, number = number_](const auto& proc) {
      return mapping_of(proc, process, number) == Mapping::none;
    };
    if (search_aside(processes_, {process}, unmapped)) former.push_back(process);
  }
  check_mappers();
  for (const pid_t process : former) mappers_.erase(process);
}

void Writers::check_mappers() {
  for (const Mapper& mapper : mappers_ | std::views::values) {
    const Mapper::Fate fate = mapper.fate();
    killed_ = killed_ || fate == Mapper::Fate::killed;
    mapper_lost_ = mapper_lost_ || fate == Mapper::Fate::lost;
  }
}

}  // namespace wick::mount
