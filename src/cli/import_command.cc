// `wick import`: a tar stream into a directory. The stream is read in order while earlier files are still
// being saved, and a file gets its name only once all of it has been read.
//
// It never removes or hides a directory. One that is sealed in the archive is sealed only if the import has
// made it. Behind a link, and where nothing can be changed, it only checks that the names are there.
// It does that last, since a link may lead to a directory that a later part of the stream restores.
// For the same reason it makes the links to directories only once the stream has ended.
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>
#include <sys/resource.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "cli/archive_shares.h"
#include "cli/file_transfer.h"
#include "cli/local_file.h"
#include "cli/output.h"
#include "cli/signals.h"
#include "cli/tar.h"
#include "cli/temporary_files.h"
#include "cli/with_target.h"
#include "client/files/hash_tree.h"
#include "client/names/scaffold.h"
#include "client/names/tree_progress.h"
#include "platform/linux/offloaded.h"
#include "wick/service.h"

namespace wick::cli {
namespace {

using Type = TarEntry::Type;
using Place = std::vector<std::string>;  // The names from the top.

constexpr size_t kSavedAtOnce = 64;
constexpr uint64_t kSpoolPiece = 1 << 20;

Place place_of(const std::string& path) {
  Place place;
  for (const auto piece : std::views::split(path, '/')) {
    const std::string name(piece.begin(), piece.end());
    if (!name.empty() && name != ".") place.push_back(name);
  }
  return place;
}

Result<void> check_place(const Place& place) {
  if (place.size() > kMaxPathDepth) return fail(Code::name_too_long, "it lies too deep");
  for (const std::string& name : place) WICK_TRY(check_name(name));
  return {};
}

// An archive that tar has made of a mount can have the unfinished copy of a seal.
bool is_in_scaffold(const TarEntry& entry, std::span<const std::string> place) {
  if (entry.type != Type::directory && !place.empty()) place = place.first(place.size() - 1);
  return std::ranges::any_of(place, is_scaffold_name);
}

constexpr Duration kPatienceWithStream = 3s;

NameOptions attributes_of(const TarEntry& entry) { return {.mode = entry.mode, .modified = entry.modified}; }

// A hash of a file's bytes, which are given in order.
class Digest {
 public:
  Digest() { crypto_generichash_init(&state_, nullptr, 0, sizeof(files::Hash)); }

  void add(std::string_view bytes) {
    crypto_generichash_update(&state_, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
    size_ += bytes.size();
  }

  void add_zeros_up_to(uint64_t offset) {
    static const std::string zeros(64 << 10, '\0');
    while (size_ < offset) add(std::string_view(zeros).substr(0, offset - size_));
  }

  files::Hash finish() {
    files::Hash hash{};
    crypto_generichash_final(&state_, hash.data(), hash.size());
    return hash;
  }

 private:
  crypto_generichash_state state_{};
  uint64_t size_ = 0;
};

// Keeps the bytes of files that are only compared, in case a hard link to one follows. Few archives have such
// a link, so it takes at most half of the free space, and a failure only means that a file is not kept. Call
// it off the loop.
class Spool {
 public:
  // Returns where a file of this size starts.
  std::optional<uint64_t> reserve(uint64_t size) {
    if (!file_) open();
    if (!file_ || size > room_ - used_) return std::nullopt;
    return std::exchange(used_, used_ + size);
  }

  bool write(uint64_t offset, std::string_view bytes) const {
    return ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes);
  }

  // What has not been written is zeros, also beyond the end.
  Result<std::string> read(uint64_t offset, size_t size) const {
    std::string bytes(size, '\0');
    if (::lseek(file_.get(), static_cast<off_t>(offset), SEEK_SET) < 0)
      return system_error("cannot read its bytes back");
    WICK_TRY(read_up_to(file_.get(), bytes, "the temporary file"));
    return bytes;
  }

 private:
  void open() {
    Result<Descriptor> file = make_nameless_file("the archive's files");
    struct statvfs disk{};
    rlimit largest{};
    if (!file || ::fstatvfs(file->get(), &disk) != 0 || ::getrlimit(RLIMIT_FSIZE, &largest) != 0) return;
    room_ = std::min<uint64_t>(disk.f_bavail * disk.f_frsize / 2, largest.rlim_cur);
    file_ = *std::move(file);
  }

  Descriptor file_;
  uint64_t room_ = 0;
  uint64_t used_ = 0;
};

class Importer {
 public:
  Importer(LinuxLoop& loop, const Client& client, Target top, TarReader& tar)
      : loop_(loop), client_(client), top_(std::move(top)), tar_(tar) {}

  Result<void> import() {
    read_all();
    reading_ = false;
    savers_.join();
    if (outcome_ && directories_.empty()) outcome_ = open({}, top_, nullptr, false);
    // A link records whether its directory is sealed.
    finish_directories(true);
    for (const auto& [place, link] : links_) {
      if (outcome_) settle(link.path, link_directory(link, place));
    }
    for (const auto& [place, file] : shared_files_) {
      if (outcome_ && !passed_over_.contains(place)) settle(file.path, tie(file, place));
    }
    finish_directories(false);
    check_expected();
    if (const std::string lost = losses_.text(); !lost.empty()) print_error(lost);
    return walk_.conclude_with(outcome_, "a part of the archive may have been imported");
  }

 private:
  struct Directory {
    Target target;
    Result<Capability> capability = Capability();  // Or why all that the archive has in it is passed over.
    std::optional<TarEntry> entry = std::nullopt;
    bool sealed = false;
    bool to_be_sealed = false;
    std::optional<Scaffold> scaffold = std::nullopt;  // At the top of a tree that is to be sealed.
    size_t depth = 0;

    bool is_writable() const { return capability && capability->allows(kWrite); }
    Target target_of(const Place& place) const {
      return {*capability, {place.begin() + static_cast<ptrdiff_t>(depth), place.end()}};
    }
  };

  // What the archive has for a name that the import may not change.
  struct Expected {
    TarEntry entry;
    files::Hash digest = {};
    Target target = {};
    std::optional<uint64_t> spooled_at = std::nullopt;
  };

  static std::string path_of(const Place& place) { return fmt::format("./{}", fmt::join(place, "/")); }

  // They are finished last and from the bottom up, since changing a name changes its directory's time.
  void finish_directories(bool to_be_sealed) {
    for (auto& [place, directory] : std::views::reverse(directories_)) {
      if (directory.to_be_sealed != to_be_sealed) continue;
      Result<void> finished = outcome_ ? finish(directory) : outcome_;
      if (!finished && directory.scaffold) finished = fail(directory.scaffold->abandon(finished.error()));
      if (outcome_) {
        settle(path_of(place), finished);
      } else {
        outcome_ = finished;
      }
    }
  }

  void read_all() {
    while (outcome_) {
      auto entry = offloaded(loop_, [&] { return tar_.next(); });
      if (!entry) stop({}, entry.error());
      if (!outcome_ || !*entry) return;
      const Place place = place_of((*entry)->path);
      if (std::ranges::count(place, "..") != 0)
        return stop((*entry)->path, {Code::invalid, "it would lie outside the target"});
      if (is_in_scaffold(**entry, place)) continue;
      losses_.add(**entry);
      const Result<void> taken = take(**entry, place);
      if (!taken) passed_over_.insert(place);
      settle((*entry)->path, taken);
    }
  }

  void stop(const std::string& path, const Error& error) {
    if (outcome_) outcome_ = fail(error.code, path.empty() ? error.message : path + ": " + error.message);
  }

  // Stopping like this removes the unfinished copy of a sealed tree. A stream that has stalled would keep it
  // from stopping for ever, so then the copy is removed from here.
  void stop_at_signal() {
    wait_for_ending_signal(loop_);
    stop({}, {Code::io, "it was interrupted"});
    loop_.sleep_for(kPatienceWithStream);
    if (!reading_) return;
    for (Directory& directory : directories_ | std::views::values) {
      if (directory.scaffold) print_error(directory.scaffold->abandon(outcome_.error()).message);
    }
    die_of(SIGTERM);
  }

  void settle(const std::string& path, const Result<void>& result) {
    if (outcome_ && !walk_.pass_over(path, result)) stop(path, result.error());
  }

  // Also opens the directories above it that the stream has not named. Null for the top. It stops at
  // the first that cannot be written, which then stands for all below it.
  Result<const Directory*> parent_of(const Place& place) {
    const Directory* parent = nullptr;
    if (!place.empty()) {
      if (const auto found = directories_.find({place.begin(), place.end() - 1}); found != directories_.end())
        return &found->second;
    }
    for (Place above; const std::string& name : place) {
      if (!directories_.contains(above)) WICK_TRY(open_below(parent, above, false));
      parent = &directories_.at(above);
      if (!parent->is_writable()) break;
      above.push_back(name);
    }
    return parent;
  }

  Result<void> open_below(const Directory* parent, const Place& place, bool sealed) {
    if (parent != nullptr) return open(place, {*parent->capability, {place.back()}}, parent, sealed);
    Result<void> opened = open(place, top_, nullptr, sealed);
    if (!opened) stop({}, opened.error());
    return opened;
  }

  Result<void> open(const Place& place, const Target& target, const Directory* parent, bool sealed) {
    Directory& directory = directories_.try_emplace(place, target).first->second;
    directory.depth = place.size();
    directory.to_be_sealed = parent != nullptr && parent->to_be_sealed;
    Result<Entry> found = find_or_make(directory, sealed);
    if (found && parent != nullptr) found = without_writing_through_link(*std::move(found));
    if (!found) {
      directory.capability = fail(found.error());
      return fail(found.error());
    }
    directory.capability = found->capability;
    directory.sealed = found->sealed;
    return {};
  }

  // A link leads out of the target, and perhaps no longer to the tree that the archive has a copy of.
  Result<Entry> without_writing_through_link(Entry directory) {
    if (Capability& held = directory.capability; !directory.home && held.allows(kWrite))
      held = WICK_TRY(object::restrict(client_.session.kernel(), held, kRead, client_.deadline()));
    return directory;
  }

  Result<Entry> find_or_make(Directory& directory, bool sealed) {
    Target& target = directory.target;
    if (directory.to_be_sealed) {
      const NameChange change{target.names.back(), NameChange::MakeDirectory{.with_parent = true}};
      WICK_TRY(names_.change(target.start, {&change, 1}));
      return names_.lookup(target);
    }
    if (sealed && !target.names.empty()) {
      const Result<Entry> found = names_.lookup(target);
      if (!found && found.error().code != Code::not_found) return found;
      if (!found) {
        const Target above{target.start, {target.names.begin(), target.names.end() - 1}};
        const Capability parent = WICK_TRY(walk_.note(names_.mkdir_with_parents(above))).capability;
        if (!std::exchange(watching_, true)) watcher_.spawn([this] { stop_at_signal(); });
        target = directory.scaffold.emplace(client_, parent, target.names.back()).place();
        directory.to_be_sealed = true;
        if (cleared_.insert(parent.text()).second) WICK_TRY(directory.scaffold->clear_ground());
        return directory.scaffold->make(std::nullopt);
      }
    }
    return walk_.note(names_.mkdir_with_parents(target));
  }

  Result<void> take(const TarEntry& entry, const Place& place) {
    WICK_TRY(check_place(place));
    if (entry.type == Type::special) return fail(Code::invalid, "it is not a file, a directory or a link");
    // If the archive has two entries for one name, the later must win, so it waits for the earlier to be
    // saved.
    saved_.wait_for([&] { return !saving_.contains(place) && saving_.size() < kSavedAtOnce; });
    passed_over_.erase(place);
    links_.erase(place);
    shared_files_.erase(place);
    const Directory* parent = WICK_TRY(parent_of(place));
    // The directory has been reported already.
    if (parent != nullptr && !parent->capability) return {};
    const bool leads_to_directory = entry.type == Type::symlink && entry.link_rights;
    if (parent != nullptr && !parent->is_writable())
      return expect(leads_to_directory ? TarEntry{entry.path, Type::directory} : entry, place,
                    parent->target_of(place));
    if (entry.type == Type::directory) {
      if (!directories_.contains(place)) WICK_TRY(open_below(parent, place, entry.sealed));
      directories_.at(place).entry = entry;
      return {};
    }
    if (parent == nullptr) return fail(Code::is_directory, "it would replace the target");
    const Target target = parent->target_of(place);
    if (!entry.shares.empty() && entry.type != Type::symlink) shared_files_.emplace(place, entry);
    if (entry.type == Type::hard_link) return link(entry, place, target);
    if (leads_to_directory) {
      links_.emplace(place, entry);
      return {};
    }
    if (entry.type == Type::symlink) {
      in_background(entry, place,
                    [=, this] { return names_.symlink(target, entry.link, attributes_of(entry)); });
      return {};
    }
    save(entry, place, target, WICK_TRY(read_draft(entry)));
    return {};
  }

  void save(const TarEntry& entry, const Place& place, const Target& target,
            const std::shared_ptr<Draft>& draft) {
    in_background(entry, place, [=, this]() -> Result<Entry> {
      return names_.save(target, WICK_TRY(draft->upload()), attributes_of(entry));
    });
  }

  Result<Target> place_of_original(const TarEntry& hard_link) {
    const Place original = place_of(hard_link.link);
    WICK_TRY(check_place(original));
    saved_.wait_for([&] { return !saving_.contains(original); });
    const Directory* parent = WICK_TRY(parent_of(original));
    if (parent == nullptr || !parent->capability || passed_over_.contains(original))
      return fail(Code::not_found, "it is a hard link to a name that was passed over");
    if (const auto expected = expected_.find(original); expected != expected_.end()) {
      if (const Result<void> same = require_same(expected->second); !same)
        return fail(same.error().code,
                    "it is a hard link to " + hard_link.link + ": " + same.error().message);
    }
    return parent->target_of(original);
  }

  Result<Entry> original_of(const TarEntry& hard_link) {
    Entry found = WICK_TRY(names_.lookup(WICK_TRY(place_of_original(hard_link))));
    if (found.kind == EntryKind::directory)
      return fail(Code::is_directory, "it is a hard link to a directory");
    return found;
  }

  // What the archive has for a hard link's first name, if that was only compared and its contents are at
  // hand.
  const Expected* kept_original_of(const TarEntry& hard_link) const {
    const auto original = expected_.find(place_of(hard_link.link));
    if (original == expected_.end() || passed_over_.contains(original->first)) return nullptr;
    const Expected& kept = original->second;
    return kept.spooled_at || kept.entry.type == Type::symlink ? &kept : nullptr;
  }

  Result<std::shared_ptr<Draft>> draft_of(const Expected& kept) {
    std::shared_ptr<Draft> draft = Files(client_).draft();
    WICK_TRY(draft->truncate(kept.entry.size));
    for (uint64_t offset = 0; offset < kept.entry.size; offset += kSpoolPiece) {
      const size_t size = std::min(kSpoolPiece, kept.entry.size - offset);
      const std::string bytes =
          WICK_TRY(offloaded(loop_, [&] { return spool_.read(*kept.spooled_at + offset, size); }));
      if (bytes.find_first_not_of('\0') != std::string::npos) WICK_TRY(draft->write(offset, bytes));
      progress_.bytes += size;
    }
    ++progress_.files;
    return draft;
  }

  // It can lead only to a directory that the archive has, and replaces nothing.
  Result<void> link_directory(const TarEntry& link, const Place& place) {
    const Path from = Path(path_of(place)).parent_path();
    const Place leads_to = place_of((from / link.link).lexically_normal());
    const auto expected = expected_.find(leads_to);
    const bool is_in_archive =
        directories_.contains(leads_to) ||
        (expected != expected_.end() && expected->second.entry.type == Type::directory);
    if (link.link.starts_with('/') || !is_in_archive)
      return fail(Code::not_found, "it is a link to a directory that the archive lacks");
    Target there = top_;
    there.names.insert(there.names.end(), leads_to.begin(), leads_to.end());
    const Entry directory = WICK_TRY(names_.lookup(there));
    if (directory.kind != EntryKind::directory)
      return fail(Code::not_directory, "it is a link to a directory that was passed over");
    const Target target = WICK_TRY(parent_of(place))->target_of(place);
    if (const Result<Entry> old = names_.lookup(target)) {
      if (old->capability.same_object(directory.capability)) return tie(link, place);
      return fail(Code::exists,
                  "it is a link to " + path_of(leads_to) + " in the archive, but the name is in use");
    }
    const Capability granted = WICK_TRY(restricted(directory.capability, *link.link_rights));
    WICK_TRY(walk_.note(names_.link(target, granted, {.if_version = 0, .mode = link.mode})));
    return tie(link, place);
  }

  Result<void> tie(const TarEntry& entry, const Place& place) {
    return tie_to_shares(client_, top_, entry, WICK_TRY(parent_of(place))->target_of(place));
  }

  Result<Capability> restricted(const Capability& capability, Rights keep) {
    if (const auto derived = capability.restricted(keep)) return *derived;
    return object::restrict(client_.session.kernel(), capability, keep, client_.deadline());
  }

  // Gives the name the same bytes, as `wick ln` and `wick seal` do.
  Result<Entry> share(const TarEntry& entry, const Entry& original, const Target& target) {
    if (original.kind != EntryKind::file) return fail(Code::invalid, "it is a link to what is not a file");
    if (const Result<Entry> old = names_.lookup(target); old && old->kind == EntryKind::directory)
      return fail(Code::is_directory, "it would replace a directory");
    if (original.capability.allows(*entry.link_rights))
      return names_.link(target, WICK_TRY(restricted(original.capability, *entry.link_rights)),
                         attributes_of(entry));
    // Its first name is in a tree that was sealed already, so only a copy can have those rights.
    const File base = original.file();
    const std::unique_ptr<Draft> copy = Files(client_).draft(&base);
    return names_.save(target, WICK_TRY(copy->upload()), attributes_of(entry));
  }

  Result<void> link(const TarEntry& entry, const Place& place, const Target& target) {
    if (entry.link_rights && !expected_.contains(place_of(entry.link))) {
      const Target first = WICK_TRY(place_of_original(entry));
      in_background(entry, place, [=, this]() -> Result<Entry> {
        return share(entry, WICK_TRY(names_.lookup(first)), target);
      });
      return {};
    }
    Result<Entry> original = original_of(entry);
    if (const Expected* kept = kept_original_of(entry);
        !original && spoils_one_name(original.error()) && kept != nullptr) {
      if (kept->spooled_at) {
        if (!entry.link_rights) losses_.add_hard_link(entry.path);
        save(entry, place, target, WICK_TRY(draft_of(*kept)));
        return {};
      }
      original = Entry{.kind = EntryKind::symlink, .content = kept->entry.link};
    }
    const Entry found = WICK_TRY(std::move(original));
    if (entry.link_rights) {
      WICK_TRY(walk_.note(share(entry, found, target)));
      return {};
    }
    // Unlike a save, a link would take the place of a link to a directory.
    const Result<Entry> old = names_.lookup(target);
    if (old && old->kind == EntryKind::directory)
      return fail(Code::is_directory, "it would replace a directory");
    // A hard link changes its first name too, and must not tie a sealed tree to a file that can change.
    const Place first = place_of(entry.link);
    const Directory* source = WICK_TRY(parent_of(first));
    if (source->is_writable() && !source->to_be_sealed && !WICK_TRY(parent_of(place))->to_be_sealed) {
      if (first != place)
        WICK_TRY(walk_.note(
            names_.hard_link(source->target_of(first), found.serial, target, old ? old->version : 0)));
      return {};
    }
    losses_.add_hard_link(entry.path);
    WICK_TRY(walk_.note(found.kind == EntryKind::symlink
                            ? names_.symlink(target, found.content, attributes_of(entry))
                            : names_.link(target, found.capability, attributes_of(entry))));
    return {};
  }

  // A broken stream stops the import, whatever its error.
  Result<std::optional<TarReader::Block>> read_block(const TarEntry& entry) {
    auto block = offloaded(loop_, [&] { return tar_.read(); });
    if (block && *block && (*block)->offset + (*block)->bytes.size() > entry.size)
      block = fail(Code::corrupt, "it has more bytes than its header says");
    if (!block) stop(entry.path, block.error());
    return block;
  }

  Result<std::shared_ptr<Draft>> read_draft(const TarEntry& entry) {
    std::shared_ptr<Draft> draft = Files(client_).draft();
    WICK_TRY(draft->truncate(entry.size));
    while (const auto block = WICK_TRY(read_block(entry))) {
      WICK_TRY(draft->write(block->offset, block->bytes));
      progress_.bytes += block->bytes.size();
    }
    ++progress_.files;
    return draft;
  }

  Result<void> expect(const TarEntry& entry, const Place& place, Target target) {
    Expected expected{entry};
    if (entry.type == Type::hard_link) expected = WICK_TRY(expected_of_original(entry));
    if (entry.type == Type::file) {
      if (!seems_same(entry, target))
        loop_.offload([&] { expected.spooled_at = spool_.reserve(entry.size); });
      expected.digest = WICK_TRY(read_digest(entry, expected.spooled_at));
    }
    expected.entry.path = entry.path;
    expected.target = std::move(target);
    expected_.insert_or_assign(place, std::move(expected));
    return {};
  }

  bool seems_same(const TarEntry& file, const Target& target) {
    const Result<Entry> found = names_.lookup(target);
    if (!found || found->kind != EntryKind::file || found->size != file.size) return false;
    // Some formats of tar have only whole seconds.
    const Duration stored(found->modified);
    return stored == Duration(file.modified) || stored - stored % 1s == Duration(file.modified);
  }

  Result<Expected> expected_of_original(const TarEntry& hard_link) {
    if (const auto original = expected_.find(place_of(hard_link.link));
        original != expected_.end() && original->second.entry.type != Type::directory)
      return original->second;
    const Entry found = WICK_TRY(original_of(hard_link));
    if (found.kind == EntryKind::symlink)
      return Expected{{.path = {}, .type = Type::symlink, .link = found.content}};
    if (found.kind != EntryKind::file) return fail(Code::invalid, "it is a hard link to what is not a file");
    return Expected{{.path = {}, .size = found.size}, WICK_TRY(digest_of(found))};
  }

  // It also fills the file's place in the spool, if it has one, or clears `spooled_at`.
  Result<files::Hash> read_digest(const TarEntry& entry, std::optional<uint64_t>& spooled_at) {
    if (entry.size > files::kMaxFileSize) {  // No stored file has its size.
      spooled_at.reset();
      return files::Hash();
    }
    Digest digest;
    while (const auto block = WICK_TRY(read_block(entry))) {
      loop_.offload([&] {
        digest.add_zeros_up_to(block->offset);
        digest.add(block->bytes);
        if (spooled_at && !spool_.write(*spooled_at + block->offset, block->bytes)) spooled_at.reset();
      });
    }
    loop_.offload([&] { digest.add_zeros_up_to(entry.size); });
    return digest.finish();
  }

  Result<files::Hash> digest_of(const Entry& file) {
    Digest digest;
    WICK_TRY(Files(client_).stream(file.file(), 0, file.size, [&](const Bytes& bytes) {
      digest.add(bytes.view());
      return Result<void>();
    }));
    return digest.finish();
  }

  void check_expected() {
    const Place* failed = nullptr;  // What lies below it is not reported too.
    for (const auto& [place, expected] : expected_) {
      if (!outcome_) return;
      if (failed != nullptr && std::ranges::mismatch(*failed, place).in1 == failed->end()) continue;
      const Result<void> same = require_same(expected);
      if (!same) failed = &place;
      settle(expected.entry.path, same);
    }
  }

  Result<void> require_same(const Expected& expected) {
    const Result<Entry> found = names_.lookup(expected.target);
    if (!found && found.error().code != Code::not_found) return fail(found.error());
    if (found && WICK_TRY(is_same(expected, *found))) return {};
    return fail(Code::denied, fmt::format("it {} in a directory that is sealed, read-only or a link",
                                          found ? "is different" : "is missing"));
  }

  Result<bool> is_same(const Expected& expected, const Entry& found) {
    const TarEntry& entry = expected.entry;
    if (entry.type == Type::directory)
      return found.kind == EntryKind::directory && (found.sealed || !entry.sealed);
    if (entry.type == Type::symlink) return found.kind == EntryKind::symlink && found.content == entry.link;
    return found.kind == EntryKind::file && found.size == entry.size &&
           WICK_TRY(digest_of(found)) == expected.digest;
  }

  void in_background(const TarEntry& entry, const Place& place, std::function<Result<Entry>()> save) {
    saving_.insert(place);
    savers_.spawn([=, this, save = std::move(save)] {
      if (const auto saved = walk_.note(save()); !saved) {
        passed_over_.insert(place);
        settle(entry.path, fail(saved.error()));
      }
      saving_.erase(place);
      saved_.notify_all();
    });
  }

  Result<void> finish(Directory& directory) {
    if (!directory.capability) return {};
    const Target& target = directory.target;
    if (directory.entry && !target.names.empty() && directory.capability->allows(kWrite))
      WICK_TRY(names_.set_attributes(target, attributes_of(*directory.entry)));
    if (directory.to_be_sealed) return seal(directory);
    if (!directory.entry || !directory.entry->sealed || directory.sealed) return {};
    return fail(Code::exists,
                "it was there already, so it has been added to, and is not sealed as in the archive");
  }

  Result<void> seal(Directory& directory) {
    const NameChange change{directory.target.names.back(), NameChange::Seal{}};
    WICK_TRY(names_.change(directory.target.start, {&change, 1}));
    if (directory.scaffold) WICK_TRY(directory.scaffold->finish());
    return {};
  }

  LinuxLoop& loop_;
  const Client& client_;
  Target top_;
  TarReader& tar_;
  Names names_{client_};
  std::map<Place, Directory> directories_;
  std::map<Place, Expected> expected_;
  std::map<Place, TarEntry> links_;         // To directories.
  std::map<Place, TarEntry> shared_files_;  // Those that end with a share.
  Spool spool_;
  Losses losses_;
  std::set<Place> saving_;
  std::set<Place> passed_over_;
  Signal saved_{loop_};
  Result<void> outcome_;
  TreeProgress walk_{print_error};
  Progress progress_{loop_};
  bool reading_ = true;
  std::set<std::string> cleared_;  // The capabilities of the directories that it has built in.
  bool watching_ = false;
  Threads savers_{loop_};
  Threads watcher_{loop_};
};

}  // namespace

Result<void> import_command(Command& command) {
  std::string path;
  std::string text;
  command.argument("FILE", path, "the tar file; - for stdin");
  command.argument("TARGET", text, "the directory to put its contents in; made if it is missing");
  command.parse();
  const Descriptor input(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!input) return system_error("cannot read " + path);
  TarReader tar = WICK_TRY(TarReader::open(input.get()));
  return with_target(command, text, [&](Client& client, Names&, const Target& target) {
    return Importer(command.loop(), client, target, tar).import();
  });
}

}  // namespace wick::cli
