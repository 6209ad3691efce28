// `File::content`: all that a reader needs to go straight to a file's bytes and to verify them.
//
// Format 1 is 73 bytes: the format's number, the blob's id (16), the root hash (32), the tag (16) and two
// server ids (4 each, big-endian). Format 2 has a third id. An empty file's content is empty.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <string>
#include <string_view>

#include "client/files/hash_tree.h"
#include "protocol/cluster.h"
#include "protocol/file.pb.h"
#include "wick/files.h"

namespace wick::files {

// A save waits for this many copies, and the servers then make the rest.
inline constexpr size_t kCopies = 2;
inline constexpr size_t kMostCopies = 3;
// A file this small may travel in its own commit.
inline constexpr size_t kMaxCarriedSize = 32 << 10;
// How many files of that size one call may store.
inline constexpr int kMostStoredTogether = 32;

// A blob is the chunks of one upload, on whichever servers hold them.
using BlobId = std::array<uint8_t, 16>;
using Tag = std::array<uint8_t, 16>;
using Places = boost::container::static_vector<ServerId, kMostCopies>;

// Readers learn a blob's id, so adding to it takes a secret that only its writer has.
BlobId blob_of(std::string_view upload_secret);

Places without(Places places, ServerId server);

struct Content {
  BlobId blob{};
  Hash root{};
  Tag tag{};        // The catalogue's proof that the blob belongs to the file's object number.
  Places places{};  // Hints: repair may have moved the copies since.

  static Result<Content> parse(std::string_view bytes);
  std::string wire() const;
};

Result<File> file_from(const proto::FileDescription& description);
proto::FileDescription describe(const File& file);

}  // namespace wick::files
