// Tar streams, through libarchive. Every call may wait for a pipe, so all are made off the loop.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "wick/capability.h"
#include "wick/error.h"

struct archive;

namespace wick::cli {

struct TarEntry {
  enum class Type : uint8_t { file, directory, symlink, hard_link, special };
  struct Range {
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  std::string path;
  Type type = Type::file;
  uint64_t size = 0;
  uint32_t mode = 0;
  int64_t modified = 0;   // Nanoseconds since 1970.
  std::string link = {};  // What either kind of link points to.
  bool sealed = false;    // Travels as the extended attribute user.wick.sealed.
  // For a name that `wick ln` or `wick seal` has made. To other programs it is a hard link if it shares a
  // file, and a relative symlink if it leads to a directory. The letters travel as user.wick.link.
  std::optional<Rights> link_rights = std::nullopt;
  // The paths of the directories whose revocation would end the name. They travel as user.wick.shares.
  std::vector<std::string> shares = {};
  // Only written. If a file has holes, these are the ranges between them, in order, and may be none.
  std::optional<std::vector<Range>> data = std::nullopt;
  // These two are only read.
  bool has_other_owner = false;          // Another than this user and group, if the archive names any.
  bool has_extended_attributes = false;  // Or an ACL.
};

using Archive = std::unique_ptr<archive, int (*)(archive*)>;

// Writes the pax format.
class TarWriter {
 public:
  static Result<TarWriter> open(int descriptor);

  Result<void> begin(const TarEntry& entry);
  Result<void> write(std::string_view bytes);
  // Passes over so many bytes of a hole.
  Result<void> skip(uint64_t size);
  // Without it the stream has no end mark, so no reader takes it for whole.
  Result<void> finish();

 private:
  struct Output {
    static ssize_t take(archive* writer, void* self, const void* bytes, size_t size);
    // Does nothing while it has fewer bytes than that.
    Result<void> write_out(size_t at_least);

    int descriptor;
    std::string unwritten = {};
  };

  TarWriter(std::unique_ptr<Output> output, Archive archive)
      : output_(std::move(output)), archive_(std::move(archive)) {}

  std::unique_ptr<Output> output_;
  Archive archive_;
};

class TarReader {
 public:
  static Result<TarReader> open(int descriptor);

  // Nothing at the end mark. An error if the stream stops short of that, or has more than zeros after it.
  Result<std::optional<TarEntry>> next();
  struct Block {
    uint64_t offset = 0;
    std::string_view bytes;  // Good until the next call.
  };
  // Nothing at the end of the entry. What no block covers, up to the entry's size, is a hole.
  Result<std::optional<Block>> read();

 private:
  struct Input {
    static ssize_t read(archive* reader, void* self, const void** bytes);
    std::string_view headers_in_buffer() const;

    int descriptor;
    std::vector<char> buffer;
    int64_t size = 0;        // What has been read so far.
    int64_t zeros_from = 0;  // Where the zeros at the end of that begin.
    int64_t buffer_from = 0;
    std::optional<int64_t> headers_from = 0;  // While an entry's headers are being read.
    std::string earlier_headers = {};         // The part of those that has left the buffer.
  };

  TarReader(std::unique_ptr<Input> input, Archive archive)
      : input_(std::move(input)), archive_(std::move(archive)) {}

  std::unique_ptr<Input> input_;
  Archive archive_;
};

}  // namespace wick::cli
