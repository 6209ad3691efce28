// Follows a path through the shared index, as Linux would through the mount. It allocates nothing and takes
// no lock, so it is safe in a signal handler and after a fork.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "preload/index_layout.h"
#include "protocol/hidden_names.h"

namespace wick::preload {

// Not `substr`, which can throw, and so would need the C++ library.
inline std::string_view first_name(std::string_view path) {
  return {path.begin(), std::ranges::find(path, '/')};
}

// The directory in which a walk begins.
struct Origin {
  uint64_t inode = 0;      // 0 if it is not in the name space.
  std::string_view mount;  // Its absolute path, which a NUL follows. Empty for a relative path's.
};

// The path that a walk has taken, with no symlink or dots in it.
class Trail {
 public:
  Trail() = default;  // Keeps nothing.
  explicit Trail(std::span<char> room) : room_(room) {}

  void restart(std::string_view mount) {
    size_ = 0;
    append(mount);
  }
  void push(std::string_view name) {
    append("/");
    append(name);
  }
  void pop() {
    if (const size_t slash = text().rfind('/'); slash != std::string_view::npos) size_ = slash;
  }
  // Empty if it did not fit.
  std::string_view text() const { return {room_.data(), size_}; }

 private:
  void append(std::string_view text) {
    if (size_ + text.size() >= room_.size()) {
      *this = {};
      return;
    }
    std::ranges::copy(text, room_.data() + size_);
    size_ += text.size();
  }

  std::span<char> room_;
  size_t size_ = 0;
};

enum class LastLink : uint8_t { follow, keep };

// One question. What it finds counts only if `holds_at` is true afterwards.
class IndexReader {
 public:
  // Gives the mount in which an absolute path lies.
  using FindMount = Origin(std::string_view path);

  // `mapped` is how much of the index can be read.
  IndexReader(const char* index, size_t mapped, size_t job_page, FindMount* find_mount, Trail trail = {})
      : header_(*reinterpret_cast<const Header*>(index)),
        sequence_(header_.sequence.load(std::memory_order_acquire)),
        size_(header_.size.load()),
        heap_(index, std::min(size_, mapped)),
        changed_(*reinterpret_cast<const ChangedNames*>(index + job_page * kPageSize)),
        find_mount_(find_mount),
        trail_(trail) {
    if (size_ > mapped) leases_end_ = INT64_MIN;
  }

  // The path is relative to the origin. Errors other than absence are left to the mount.
  Kind follow(const Origin& origin, std::string_view path, LastLink last) {
    std::array<std::string_view, kMostLinks> rests;  // What comes after each symlink that is being followed.
    size_t rest_count = 0;
    size_t links = 0;
    if (!start_at(origin)) return Kind::unknown;
    for (;;) {
      if (path.empty() && rest_count > 0) path = rests[--rest_count];
      if (!path.empty() && found_.kind != Kind::directory) return Kind::unknown;
      path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
      if (path.empty() && rest_count > 0) continue;
      // The job may have reached its origin through a different entry than the index did, and that entry may
      // have another mode.
      if (path.empty()) return depth_ > 0 || found_.inode == kRootInode ? found_.kind : Kind::unknown;

      const std::string_view name = first_name(path);
      path.remove_prefix(name.size());
      const NameRecord parent = found_;
      const bool is_kept = last == LastLink::keep && path.empty() && rest_count == 0;
      const Kind kind = step(name, is_kept);
      if (kind == Kind::unknown || kind == Kind::absent) return kind;
      if (kind == Kind::file && changed_.may_have(number_mark_of(found_.inode))) return Kind::unknown;
      if (kind != Kind::symlink || is_kept) continue;

      if (links++ == kMostLinks) return Kind::unknown;
      if (!path.empty()) rests[rest_count++] = path;
      path = link_text();
      found_ = parent;
      --depth_;
      trail_.pop();
      if (path.starts_with('/')) {
        if (!start_at(find_mount_(path))) return Kind::unknown;
        path.remove_prefix(std::min(mount_.size(), path.size()));
      }
    }
  }

  // Whether that many `..` lead from one directory to the other. It comes before `follow`.
  bool climbs_to(uint64_t from, size_t steps, uint64_t to) {
    if (!start_at({from})) return false;
    for (; steps > 0; --steps) {
      const auto directory = heap_.read<DirectoryRecord>(found_.directory);
      if (directory.parent == 0 || changed_.may_have(directory.entry_mark)) return false;
      rely_on(directory.entry_group);
      arrive_at(heap_.read<DirectoryRecord>(directory.parent).entry);
    }
    return found_.inode == to;
  }

  // These describe what `follow` has found.
  const NameRecord& found() const { return found_; }
  std::string_view mount() const { return mount_; }
  std::string_view trail() const { return trail_.text(); }
  std::string_view link_text() const {
    return heap_.text(found_at_ + sizeof found_ + found_.name_size, std::min(found_.size, kLongestLink));
  }
  // May be `kUnknownTime`.
  int64_t modified() {
    if (found_.kind != Kind::directory || found_.modified == kUnknownTime) return found_.modified;
    const auto directory = heap_.read<DirectoryRecord>(found_.directory);
    if (found_.directory == 0 || changed_.may_have(time_mark_of(directory.object))) return kUnknownTime;
    rely_on(directory.group);
    return directory.modified;
  }

  int64_t boot_date() const { return header_.boot_date; }
  bool holds_at(int64_t now) const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return now < leases_end_ && sequence_ % 2 == 0 && header_.sequence.load() == sequence_;
  }

 private:
  static constexpr size_t kMostLinks = 16;

  void rely_on(uint8_t group) {
    leases_end_ = std::min(leases_end_, header_.lease_ends[group % kMostGroups].load());
  }

  // Gives the stored kind, since whoever has got past a link's name finds a plain directory.
  Kind arrive_at(Offset name) {
    found_ = heap_.read<NameRecord>(found_at_ = name);
    return std::exchange(found_.kind, is_directory(found_.kind) ? Kind::directory : found_.kind);
  }

  bool start_at(const Origin& origin) {
    DirectoryRecord directory{};
    const auto is_origin = [&](Offset offset) {
      directory = heap_.read<DirectoryRecord>(offset);
      arrive_at(directory.entry);
      return found_.inode == origin.inode;
    };
    const Table directories = header_.directories;
    if (origin.inode == 0 || heap_.find(directories, hash_of(origin.inode), is_origin) == 0) return false;
    rely_on(directory.entry_group);
    depth_ = 0;
    mount_ = origin.mount;
    trail_.restart(mount_);
    return !changed_.may_have(directory.entry_mark);
  }

  // Moves from the directory that has been found to one of its names.
  Kind step(std::string_view name, bool keeps_symlink) {
    if (found_.directory == 0 || (found_.mode & S_IXUSR) == 0 || name.size() > NAME_MAX) return Kind::unknown;
    const auto directory = heap_.read<DirectoryRecord>(found_.directory);
    if (name == ".") return Kind::directory;
    if (name == "..") {
      // The origin can have another parent in this job's mount.
      if (depth_-- == 0) return Kind::unknown;
      trail_.pop();
      arrive_at(heap_.read<DirectoryRecord>(directory.parent).entry);
      return Kind::directory;
    }
    rely_on(directory.group);
    ++depth_;
    const Kind kind = look(directory, name);
    if (kind == Kind::absent && name == kShelfName) return Kind::unknown;
    // The mount describes a link's symlink itself.
    if (kind == Kind::link) return keeps_symlink ? Kind::unknown : enter_link(directory, name);
    if (const std::string_view link = link_name_in(name); kind == Kind::absent && !link.empty())
      return enter_link(directory, link);
    trail_.push(name);
    return kind;
  }

  Kind look(const DirectoryRecord& directory, std::string_view name) {
    const uint32_t hash = hash_of(name);
    if (changed_.may_have(mark_of(directory.object, hash))) return Kind::unknown;
    const Kind stored = arrive_at(heap_.find_name(directory.names, name, hash));
    const Kind kind = found_at_ == 0 && directory.complete != 0 ? Kind::absent : stored;
    if (is_directory(kind)) return kind;
    return changed_.may_have(kind == Kind::absent ? absence_mark_of(hash) : file_mark_of(hash))
               ? Kind::unknown
               : kind;
  }

  // Goes by the hidden name, unless a stored one may have taken that.
  Kind enter_link(const DirectoryRecord& directory, std::string_view name) {
    std::array<char, kHiddenPrefix.size() + NAME_MAX> room;
    const std::string_view hidden(
        room.data(), std::ranges::copy(name, std::ranges::copy(kHiddenPrefix, room.data()).out).out);
    if (hidden.size() <= NAME_MAX && look(directory, hidden) != Kind::absent) return Kind::unknown;
    trail_.push(hidden);
    return look(directory, name) == Kind::link ? Kind::directory : Kind::unknown;
  }

  const Header& header_;
  uint64_t sequence_;
  size_t size_;
  Heap heap_;
  const ChangedNames& changed_;
  FindMount* find_mount_;
  Trail trail_;
  int64_t leases_end_ = INT64_MAX;
  std::string_view mount_;
  size_t depth_ = 0;
  Offset found_at_ = 0;
  NameRecord found_{};
};

}  // namespace wick::preload
