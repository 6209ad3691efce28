#include "mount/drafts/outdated_reads.h"

#include "mount/drafts/proc_folder.h"
#include "mount/fuse/detached.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostNames = 4096;
constexpr size_t kMostReads = 64;
constexpr Duration kPatienceWithProc = 1s;

bool is_searching(const ProcFolder& proc, pid_t process) {
  return std::ranges::any_of(
      proc.list(fmt::format("{}/fdinfo", process)), [&](const std::string& descriptor) {
        return (field(proc.read(process, "fdinfo/" + descriptor), "flags", 8) & O_DIRECTORY) != 0;
      });
}

std::unexpected<Error> read_too_early(const Place& place) {
  return fail(Code::io, quoted_name(place.name) +
                            " was read here after a task had written it, but before that task's end");
}

}  // namespace

OutdatedReads::Name* OutdatedReads::find(const Place& place) {
  const auto found = names_.empty() || !place.parent ? names_.end() : names_.find(place.key());
  return found == names_.end() ? nullptr : &found->second;
}

pid_t OutdatedReads::group_of(pid_t process) const {
  return static_cast<pid_t>(field(tree_.processes.folder()->read(process, "status"), "NSpgid"));
}

void OutdatedReads::note_entry(const Capability& directory, const Entry& entry, bool is_outdated) {
  if (!is_outdated && (names_.empty() || !names_.contains({directory.object, entry.name}))) return;
  const auto name = names_.try_emplace({directory.object, entry.name}).first;
  name->second.outdated = is_outdated ? entry.capability.object : 0;
  name->second.used = tree_.loop.now();
  if (!is_outdated && name->second.reads.empty()) names_.erase(name);
  if (names_.size() > kMostNames)
    names_.erase(std::ranges::min_element(names_, {}, [](const auto& each) { return each.second.used; }));
}

void OutdatedReads::find_receivers(Read& read) const {
  const auto found = std::make_shared<Read>(read);
  const auto look = [found, proc = tree_.processes.folder()] {
    const std::string output = proc->file_of(found->reader, STDOUT_FILENO);
    if (output.empty() || output.starts_with("/dev/") || is_searching(*proc, found->reader)) return;
    for (auto& [process, has_got] : found->ancestors) {
      const std::string own = proc->file_of(process, STDOUT_FILENO);
      has_got = own != output;
      if (has_got) found->outputs.insert(own);
    }
  };
  if (run_detached(tree_.loop, tree_.loop.now() + kPatienceWithProc, look)) read = *found;
  // Some shells redirect their own output for the time of the command.
  const auto is_its_output = [&](const InodeRef& file) {
    return file->writing && !file->writing->writers.is_log() && file->entry.size == 0 &&
           tree_.processes.writes_to(read.reader, STDOUT_FILENO, file->number);
  };
  const auto parent = read.ancestors.find(tree_.processes.parent_of(read.reader));
  if (parent != read.ancestors.end())
    parent->second |= std::ranges::any_of(tree_.drafts.open_files(), is_its_output);
}

void OutdatedReads::note_read(const Inode& file, pid_t thread) {
  if (names_.empty() || thread == 0) return;
  const Place place = {file.parent, file.entry.name};
  const Name* known = find(place);
  // A task's own outputs are checked before they are published.
  if (known == nullptr || tree_.outputs.covers(place)) return;
  if (file.entry.capability.object != known->outdated || known->outdated == 0) return forget(place, thread);
  Read read = {known->outdated, tree_.processes.process_of(thread)};
  const pid_t group = group_of(read.reader);
  tree_.processes.is_or_descends_from(tree_.processes.parent_of(read.reader), [&](pid_t each) {
    return group_of(each) != group || !read.ancestors.emplace(each, false).second;
  });
  find_receivers(read);
  Name* name = find(place);
  if (name == nullptr) return;
  std::erase_if(name->reads, [&](const Read& each) {
    return each.ancestors == read.ancestors &&
           (each.reader == read.reader || tree_.processes.has_ended(each.reader));
  });
  if (name->reads.size() >= kMostReads) name->reads.erase(name->reads.begin());
  name->reads.push_back(std::move(read));
}

std::optional<bool> OutdatedReads::has_got(const Read& read, pid_t thread) const {
  const pid_t process = tree_.processes.process_of(thread);
  std::optional<bool> answer;
  tree_.processes.is_or_descends_from(process, [&](pid_t each) {
    if (each == read.reader) answer = each == process;
    if (read.ancestors.contains(each)) answer = read.ancestors.at(each);
    return answer.has_value();
  });
  return answer;
}

// A driver that takes the output of every command that it runs seldom gives one what another has printed.
bool OutdatedReads::is_fresh_script(const Read& read, pid_t thread) const {
  const pid_t process = tree_.processes.process_of(thread);
  if (process == read.reader || read.ancestors.contains(process)) return false;
  const std::string output = tree_.processes.folder()->file_of(thread, STDOUT_FILENO);
  return output.starts_with("pipe:") && !read.outputs.contains(output);
}

OutdatedReads::Read* OutdatedReads::read_got_by(const Place& place, pid_t thread) {
  Name* name = find(place);
  if (name == nullptr) return nullptr;
  const auto read = std::find_if(name->reads.rbegin(), name->reads.rend(), [&](const Read& each) {
    return has_got(each, thread).value_or(false) && !is_fresh_script(each, thread);
  });
  return read == name->reads.rend() ? nullptr : &*read;
}

Result<std::optional<uint64_t>> OutdatedReads::check_overwrite(const Place& place, pid_t thread) {
  const Read* read = read_got_by(place, thread);
  if (read == nullptr) return std::nullopt;
  const uint64_t version = read->version;
  const std::optional<Entry> current = WICK_TRY(tree_.committer.current(place.target()));
  if (!current) return std::nullopt;
  if (current->capability.object == version) return current->version;
  forget(place, thread);
  return read_too_early(place);
}

// A script may ignore the refusal and go on to overwrite the file, so the read is not forgotten.
Result<void> OutdatedReads::check_removal(const Place& place, pid_t thread) {
  const Read* read = read_got_by(place, thread);
  if (read == nullptr || read->has_refused_removal) return {};
  const uint64_t version = read->version;
  const std::optional<Entry> current = WICK_TRY(tree_.committer.current(place.target()));
  if (!current || current->capability.object == version) return {};
  if (Read* same = read_got_by(place, thread)) same->has_refused_removal = true;
  return read_too_early(place);
}

void OutdatedReads::forget(const Place& place, pid_t thread) {
  if (Name* name = find(place))
    std::erase_if(name->reads, [&](const Read& each) { return has_got(each, thread).has_value(); });
}

}  // namespace wick::mount
