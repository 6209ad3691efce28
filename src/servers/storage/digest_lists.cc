#include "servers/storage/digest_lists.h"

#include "client/files/leaf_digests.h"

namespace wick::files {
namespace {

constexpr size_t kReadsAtOnce = 8;
// More hashes are stored as readers ask for parts.
constexpr Duration kLifeWithGaps = 1s;

}  // namespace

Result<Bytes> DigestLists::get(const BlobId& blob, const Hash& node, uint32_t first,
                               const ReadNode& read_node) {
  const Key key{blob, node, first};
  made_.wait_for([&] { return !lists_[key].is_being_made; });
  if (const List& kept = lists_[key]; loop_.now() < kept.good_until && kept.doubts == doubts_)
    return kept.digests;
  lists_[key].is_being_made = true;
  const Finally ended([&] {
    lists_[key].is_being_made = false;
    made_.notify_all();
  });
  const List list = WICK_TRY(make(key, read_node));
  return (lists_[key] = list).digests;
}

Result<DigestLists::List> DigestLists::make(const Key& key, const ReadNode& read_node) {
  List list{.good_until = kNever, .doubts = doubts_};
  const Bytes children =
      WICK_TRY(read_node()).slice(std::get<2>(key) * sizeof(Hash), kChunksVouchedAtOnce * sizeof(Hash));
  const size_t count = children.size() / sizeof(Hash);
  std::string digests(count * sizeof(Hash), '\0');
  WICK_TRY(parallel_for(loop_, count, kReadsAtOnce, [&](size_t child) -> Result<void> {
    const auto stored = hashes_.get_stored(std::get<0>(key), WICK_TRY(child_hash(children, child)));
    if (stored && *stored) {
      view_of((*stored)->digest).copy(&digests[child * sizeof(Hash)], sizeof(Hash));
    } else {
      list.good_until = loop_.now() + kLifeWithGaps;
    }
    return {};
  }));
  list.digests = Bytes(std::move(digests));
  return list;
}

}  // namespace wick::files
