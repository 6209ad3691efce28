// Immutable files. A read returns exactly the bytes that were saved, or an error.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "wick/bytes.h"
#include "wick/session.h"

namespace wick {

// A saved file, with all that is needed to go straight to its bytes.
struct File {
  Capability capability;
  uint64_t size = 0;
  std::string content;  // The file service's description: hashes and places. Opaque to everyone else.
};

// Proof that bytes are on two servers' disks, which one commit turns into a file. Opaque.
struct Upload {
  std::string proof;
  Bytes bulk = {};
  // Puts the same bytes on servers again, and gives a new proof. A commit calls it if the first servers have
  // left or have dropped them meanwhile. It works for as long as the draft has not been uploaded again.
  std::function<Result<std::string>()> renew = {};
};

// A file being written: seekable, private, and in bounded memory however large it grows. Calls may come
// from several threads at once.
class Draft {
 public:
  virtual ~Draft() = default;

  virtual uint64_t size() const = 0;
  // A gap reads as zeros. Blocks only while the session's memory for drafts is full.
  virtual Result<void> write(uint64_t offset, std::string_view data) = 0;
  virtual Result<Bytes> read(uint64_t offset, size_t size) = 0;
  virtual Result<void> truncate(uint64_t size) = 0;

  // Puts the present contents on two servers' disks, for `Names::save` or `Files::commit`. The draft can be
  // changed and uploaded again afterwards.
  virtual Result<Upload> upload() = 0;
  // Tells the draft what its last upload became, so that the node's cache keeps the bytes.
  virtual void saved_as(const File& file) = 0;
};

class Files {
 public:
  explicit Files(const Client& client) : client_(client) {}

  // Empty, or starting with the bytes of `base`.
  std::unique_ptr<Draft> draft(const File* base = nullptr);
  // Makes a bare file, which stays saved until it is destroyed.
  Result<File> commit(const Upload& upload);
  Result<File> create(const Bytes& data);

  Result<File> open(const Capability& capability);
  // Shorter than asked only at the end of the file. Sequential reads are read ahead.
  Result<Bytes> read(const File& file, uint64_t offset, size_t size);
  // Hands the range to `sink` in order, in bounded memory.
  Result<void> stream(const File& file, uint64_t offset, uint64_t size,
                      const std::function<Result<void>(const Bytes&)>& sink);
  // Starts bringing these files into the node's cache, in as few calls as it can. Never blocks.
  void prefetch(std::span<const File> files);
  // Keeps a file from being reclaimed while it is open, for as long as the result lives. Never blocks.
  std::shared_ptr<void> hold(const File& file);

  // The names of the servers that hold its bytes now.
  Result<std::vector<std::string>> servers(const Capability& capability);
  // The cluster's room for files, with all the copies of each counted as one.
  struct Space {
    uint64_t total = 0;
    uint64_t free = 0;
  };
  Result<Space> space();

 private:
  Client client_;
};

}  // namespace wick
