// `fseek` and `fread`, for streams whose descriptors `OfferedReads` may answer. The C library reads with
// system calls of its own, which no other library can replace. So these move the stream's buffer themselves,
// through the fields that glibc's binary interface fixes.
//
// Each does all of a call, under the stream's lock, or else leaves the stream at the position that it had.
#pragma once

#include <cstdio>

#include "preload/offered_reads.h"

namespace wick::preload {

class OfferedStreams {
 public:
  // The C library would fill the buffer at once, from Linux.
  Answer<int> seek(FILE* stream, off_t offset, int whence) {
    if (whence != SEEK_SET || stream == nullptr || !offered_reads.is_hopeful(stream->_fileno)) return {};
    const Lock lock(stream);
    if (!is_plain(*stream)) return {};
    const bool is_in_buffer = stream->_offset != kUnknownOffset && offset < stream->_offset &&
                              offset >= stream->_offset - (stream->_IO_read_end - stream->_IO_buf_base);
    if (is_in_buffer || !move_to(*stream, offset)) return {};
    stream->_flags &= ~_IO_EOF_SEEN;
    offered_reads.note_seek(stream->_fileno);
    return 0;
  }

  Answer<size_t> read(void* out, size_t size, size_t count, FILE* stream) {
    size_t bytes = 0;
    if (stream == nullptr || __builtin_mul_overflow(size, count, &bytes) || bytes <= buffered(*stream) ||
        !(bytes >= OfferedReads::kShortestInARun ? offered_reads.is_hopeful(stream->_fileno)
                                                 : offered_reads.has_sought(stream->_fileno)))
      return {};
    const Lock lock(stream);
    const size_t had = buffered(*stream);
    if (!is_plain(*stream) || (stream->_flags & _IO_EOF_SEEN) != 0 || bytes <= had) return {};
    std::memcpy(out, stream->_IO_read_ptr, had);
    const Answer<ssize_t> rest = read_rest(*stream, static_cast<char*>(out) + had, bytes - had);
    if (!rest) return {};
    stream->_mode = -1;  // It is now a stream of bytes.
    if (std::cmp_less(*rest, bytes - had)) stream->_flags |= *rest < 0 ? _IO_ERR_SEEN : _IO_EOF_SEEN;
    return (had + std::max<ssize_t>(*rest, 0)) / size;
  }

 private:
  static constexpr off64_t kUnknownOffset = -1;
  static constexpr size_t kLargestRefill = BUFSIZ;

  struct Lock {
    explicit Lock(FILE* stream) : stream(stream) { flockfile(stream); }
    ~Lock() { funlockfile(stream); }

    FILE* stream;
  };

  static size_t buffered(const FILE& stream) { return stream._IO_read_end - stream._IO_read_ptr; }

  // It only reads bytes, through a buffer that is no mapping, and nothing has been pushed back.
  static bool is_plain(const FILE& stream) {
    constexpr int kUnbuffered = 0x2, kNoReads = 0x4, kNoWrites = 0x8, kInBackup = 0x100, kByLines = 0x200;
    constexpr int kIsMapped = 1;  // In `_flags2`.
    return (stream._flags & (kUnbuffered | kNoReads | kNoWrites | kInBackup | kByLines)) == kNoWrites &&
           (stream._flags2 & kIsMapped) == 0 && stream._mode <= 0 && stream._IO_buf_base != nullptr &&
           stream._IO_save_base == nullptr && stream._markers == nullptr;
  }

  static void set_buffer(FILE& stream, size_t used, size_t filled) {
    stream._IO_read_base = stream._IO_buf_base;
    stream._IO_read_ptr = stream._IO_buf_base + used;
    stream._IO_read_end = stream._IO_buf_base + filled;
    stream._IO_write_base = stream._IO_write_ptr = stream._IO_write_end = stream._IO_buf_base;
  }

  static bool move_to(FILE& stream, off_t offset) {
    const int saved = errno;
    const long reached = syscall(SYS_lseek, stream._fileno, offset, SEEK_SET);
    errno = saved;
    if (reached < 0) return false;
    stream._offset = reached;
    set_buffer(stream, 0, 0);
    return true;
  }

  // What follows the buffer's bytes, which the caller has taken.
  [[gnu::noinline]] static Answer<ssize_t> read_rest(FILE& stream, char* out, size_t size) {
    const size_t room = stream._IO_buf_end - stream._IO_buf_base;
    const bool refills = size < room;
    if (refills && room > kLargestRefill) return {};
    // A read that fails may leave anything, so it cannot go straight into the stream's buffer.
    std::array<char, kLargestRefill> refill;
    const Answer<ssize_t> count =
        offered_reads.read(stream._fileno, refills ? refill.data() : out, refills ? room : size);
    if (!count) return {};
    const size_t got = std::max<ssize_t>(*count, 0);
    if (stream._offset != kUnknownOffset) stream._offset += static_cast<off64_t>(got);
    const size_t used = refills ? std::min(size, got) : 0;
    std::memcpy(out, refill.data(), used);
    if (refills) std::memcpy(stream._IO_buf_base, refill.data(), got);
    set_buffer(stream, used, refills ? got : 0);
    return refills && *count >= 0 ? static_cast<ssize_t>(used) : *count;
  }
};

inline constinit OfferedStreams offered_streams;

}  // namespace wick::preload
