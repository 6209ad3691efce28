// One written chunk of a draft. It is filled, then frozen, and then only on the servers, and never goes back.
#pragma once

#include <bit>
#include <memory>
#include <string>

#include "client/files/draft_memory.h"
#include "client/files/staging.h"

namespace wick::files {

class Piece {
 public:
  // Only `written` of the bytes are real. The others are holes.
  Piece(DraftMemory& memory, std::string_view bytes, size_t written, size_t room) : charge_(memory) {
    buffer_->reserve(room);
    write(0, bytes);
    written_ = written;
  }

  bool filling() const { return buffer_ != nullptr; }
  bool in_memory() const { return !staging_; }
  size_t size() const { return size_; }
  // This is a guess, since a byte that is written twice counts twice.
  bool seems_full() const { return size_ == kChunkSize && written_ >= kChunkSize; }
  // Valid only while the piece is in memory. The bytes of one that is being filled are good until the caller
  // next blocks.
  Bytes bytes() const { return filling() ? Bytes(buffer_, *buffer_) : frozen_; }
  // These are valid once the piece is on the servers.
  const Hash& hash() const { return hash_; }
  const std::shared_ptr<Staging>& staging() const { return staging_; }

  void write(size_t start, std::string_view part) {
    WICK_CHECK(filling() && start + part.size() <= kChunkSize);
    // A string would grow to twice its size, which may be past the chunk's.
    if (start + part.size() > buffer_->capacity()) {
      std::string larger;
      larger.reserve(std::bit_ceil(start + part.size()));
      *buffer_ = std::move(larger.append(*buffer_));
    }
    if (buffer_->size() < start) buffer_->resize(start);
    buffer_->replace(start, part.size(), part);
    size_ = buffer_->size();
    written_ += part.size();
    charge_.set(buffer_->capacity());
  }

  void shorten(size_t size) {
    WICK_CHECK(filling() && size <= size_);
    buffer_->resize(size_ = size);
  }

  void freeze() {
    if (!filling()) return;
    // A buffer with much spare room is copied, because the cache would not count that room.
    frozen_ = buffer_->capacity() > size_ * 9 / 8 ? Bytes(std::string(*buffer_)) : bytes();
    buffer_ = nullptr;
  }

  // Freezes it, and says which part of the drafts' memory it counts against.
  void set_sending(bool sending) {
    freeze();
    charge_.set_use(sending ? DraftMemory::Use::sending : DraftMemory::Use::filling);
  }

  // The chunk may be longer, by the zeros that the file's size has added.
  void stored_in(std::shared_ptr<Staging> staging, const Chunk& chunk) {
    WICK_CHECK(!filling());
    hash_ = chunk.hash;
    size_ = chunk.bytes.size();
    staging_ = std::move(staging);
    frozen_ = {};
    charge_.set(0);
  }

 private:
  std::shared_ptr<std::string> buffer_ = std::make_shared<std::string>();
  Bytes frozen_;
  DraftMemory::Charge charge_;
  size_t size_ = 0;
  size_t written_ = 0;
  Hash hash_{};
  std::shared_ptr<Staging> staging_;
};

}  // namespace wick::files
