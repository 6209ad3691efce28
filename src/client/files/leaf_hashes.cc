#include "client/files/leaf_hashes.h"

namespace wick::files {

Bytes leaf_hashes_of(const Bytes& bytes) {
  std::vector<Bytes> leaves;
  leaves.reserve(bytes.size() / kLeafSize + 1);
  for (size_t offset = 0; offset < bytes.size(); offset += kLeafSize)
    leaves.push_back(bytes.slice(offset, kLeafSize));
  std::string hashes;
  hashes.reserve(leaves.size() * sizeof(Hash));
  for (const Hash& hash : sha256_all(leaves)) hashes += view_of(hash);
  return Bytes(std::move(hashes));
}

Hash leaf_digest_of(const Hash& chunk, std::string_view leaf_hashes) {
  return sha256(std::string(view_of(chunk)).append(leaf_hashes));
}

void PartProof::trust(std::string_view digest) {
  if (Hash hash; copy_exactly(digest, hash)) digest_ = hash;
}

bool PartProof::admits(const Hash& chunk, size_t first_leaf, std::string_view found,
                       std::string_view offered) {
  if (hashes_.empty() && leaf_digest_of(chunk, offered) != digest_) return false;
  Bytes hashes = hashes_.empty() ? Bytes(std::string(offered)) : hashes_;
  // The fault may be in the hashes, and then they must not condemn the next holder's bytes.
  if (!hashes.slice(first_leaf * sizeof(Hash)).view().starts_with(found)) return false;
  hashes_ = std::move(hashes);
  return true;
}

}  // namespace wick::files
