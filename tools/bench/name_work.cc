#include "tools/bench/name_work.h"

#include <fmt/format.h>

#include "client/names/name_calls.h"
#include "platform/encoding.h"
#include "platform/random.h"

namespace wick::bench {
namespace {

constexpr size_t kFileSize = 32;
constexpr size_t kValueSize = 64;
// This makes a symlink's entry as large as a file's, and as hard to compress.
constexpr size_t kSymlinkSize = 80;
constexpr size_t kUploadsAtOnce = 64;

std::string random_bytes(Loop& loop, size_t size) {
  std::string bytes;
  while (bytes.size() < size) append_big_endian(bytes, loop.random_below(UINT64_MAX));
  return bytes;
}

Result<Upload> upload(Draft& draft, std::string_view contents) {
  WICK_TRY(draft.write(0, contents));
  return draft.upload();
}

Result<void> require(bool right) {
  if (right) return {};
  return fail(Code::corrupt, "a call gave a wrong answer");
}

Target fresh_name(const Client& client, const NameTree& tree, size_t number) {
  return {tree.branches[number % tree.branches.size()], {to_hex(random_bytes(client.session.loop(), 8))}};
}

Result<NameCall> lookups(const Client& client, const NameTree& tree, size_t /*number*/) {
  return NameCall([&]() -> Result<void> {
    Loop& loop = client.session.loop();
    const auto chosen = TreeName::numbered(loop.random_below(tree.leaves.size() * NameTree::kLeafSize));
    const std::string name = chosen.path_in_branch()[1];
    const Entry entry = WICK_TRY(name_calls::fetch_entry(client, tree.leaves[chosen.leaf], {&name, 1}));
    return require(entry.serial == chosen.serial() && entry.name == name);
  });
}

// Each change is conditional on the version that the one before it gave.
NameCall swaps(const Client& client, Target target, std::function<NameChange::Action()> next) {
  return [&client, target = std::move(target), next = std::move(next),
          version = uint64_t{0}]() mutable -> Result<void> {
    const NameChange change{target.names[0], next(), {.if_version = version}};
    const uint64_t now = WICK_TRY(Names(client).change(target.start, {&change, 1})).at(0).version;
    return require(std::exchange(version, now) < now);
  };
}

Result<NameCall> changes(const Client& client, const NameTree& tree, size_t number) {
  return swaps(client, fresh_name(client, tree, number), [&] {
    return NameChange::Symlink{to_hex(random_bytes(client.session.loop(), kValueSize / 2))};
  });
}

// The file's record is in another group than the name, so each change also adds a reference there.
Result<NameCall> links(const Client& client, const NameTree& tree, size_t number) {
  Target target = fresh_name(client, tree, number);
  const Entry file = WICK_TRY(Names(client).save(fresh_name(client, tree, number + 1),
                                                 WICK_TRY(upload(*Files(client).draft(), "linked"))));
  return swaps(client, std::move(target), [capability = file.capability] { return capability; });
}

// Back and forth between two groups.
Result<NameCall> renames(const Client& client, const NameTree& tree, size_t number) {
  Target from = fresh_name(client, tree, number);
  const uint64_t serial = WICK_TRY(Names(client).symlink(from, "value")).serial;
  return NameCall(
      [&client, from, to = fresh_name(client, tree, number + 1), serial]() mutable -> Result<void> {
        const Entry moved = WICK_TRY(Names(client).rename(from, to, {.if_version = 0}));
        std::swap(from, to);
        return require(moved.serial == serial);
      });
}

// A folder with a subfolder, back and forth between two parents.
Result<NameCall> moves_between(const Client& client, const Target& first, const Target& second) {
  Names names(client);
  const Target from{WICK_TRY(names.mkdir_with_parents(first)).capability, {"take"}};
  const Target to{WICK_TRY(names.mkdir_with_parents(second)).capability, {"take"}};
  const uint64_t object = WICK_TRY(names.mkdir(from)).capability.object;
  WICK_TRY(names.mkdir(from.child("frames")));
  return NameCall([&client, from = from, to = to, object]() mutable -> Result<void> {
    const Entry moved = WICK_TRY(Names(client).rename(from, to, {.if_version = 0}));
    std::swap(from, to);
    return require(moved.capability.object == object);
  });
}

// Within a shot, as a job publishes its results.
Result<NameCall> publishes(const Client& client, const NameTree& tree, size_t number) {
  const Target shot = fresh_name(client, tree, number);
  return moves_between(client, shot.child("work"), shot.child("done"));
}

Result<NameCall> moves(const Client& client, const NameTree& tree, size_t number) {
  return moves_between(client, fresh_name(client, tree, number), fresh_name(client, tree, number + 1));
}

constexpr NameWork kWorks[] = {{"lookups", lookups}, {"changes", changes},     {"links", links},
                               {"renames", renames}, {"publishes", publishes}, {"moves", moves}};

}  // namespace

std::array<std::string, 2> TreeName::path_in_branch() const {
  return {fmt::format("shot{:06}", leaf), fmt::format("beauty.{:04}.exr", index)};
}

// The serials are scattered, like the random ones that real entries have.
uint64_t TreeName::serial() const { return (leaf * NameTree::kLeafSize + index + 1) * 0x9e3779b97f4a7c15; }

std::string TreeName::contents() const {
  std::array<uint8_t, kFileSize> bytes;
  Random(serial()).fill(bytes);
  return std::string(view_of(bytes));
}

std::span<const NameWork> name_works() { return kWorks; }

Result<Capability> fill_leaf(const Client& client, const NameTree& tree, size_t leaf) {
  Names names(client);
  const Capability& branch = tree.branches[TreeName{leaf}.branch()];
  const auto path = TreeName{leaf}.path_in_branch();
  const auto existing = name_calls::fetch_entry(client, branch, std::span(path).first(1));
  if (existing && name_calls::fetch_entry(client, branch, path)) return existing->capability;
  const Capability directory = WICK_TRY(existing ? existing : names.mkdir({branch, {path[0]}})).capability;
  Loop& loop = client.session.loop();
  std::vector<NameChange> batch(NameTree::kLeafSize, {"", NameChange::Symlink{}});
  // While they last, the node knows that it has many saves in progress, and does not leave them to the
  // leader.
  std::vector<std::unique_ptr<Draft>> drafts(batch.size());
  WICK_TRY(parallel_for(loop, batch.size(), kUploadsAtOnce, [&](size_t index) -> Result<void> {
    const TreeName name{leaf, index};
    batch[index] = {name.path_in_branch()[1], NameChange::Symlink{}, {.serial = name.serial()}};
    if (leaf < tree.leaves_with_files) {
      drafts[index] = Files(client).draft();
      batch[index].action = WICK_TRY(upload(*drafts[index], name.contents()));
    } else {
      std::string path = random_bytes(loop, kSymlinkSize);
      std::ranges::replace(path, '\0', '/');
      batch[index].action = NameChange::Symlink{std::move(path)};
    }
    return {};
  }));
  WICK_TRY(names.change(directory, batch));
  return directory;
}

}  // namespace wick::bench
