// Empties a socket on another core while a stream of single packets pours in. Taking each from Linux costs as
// much as all that the loop then does with it.
//
// Until it has ended nobody else reads the socket, so datagrams keep their order. It ends with the stream.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "platform/linux/arrivals.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/spare_cores.h"

namespace wick {

class ReadAhead {
 public:
  // Null if Linux has no thread or descriptor to give.
  static std::unique_ptr<ReadAhead> start(int socket, SpareCores& cores);
  ~ReadAhead();

  // Readable while `take` has something, and once it has ended.
  int doorbell() const { return doorbell_.get(); }
  // The oldest that have been read, if any. The result is good until the next call.
  std::span<const Arrival> take();
  void stop();
  // It reads no more, and all that it read has been taken.
  bool ended();

 private:
  struct Block {
    std::vector<Arrival> arrivals;
    std::vector<uint8_t> bytes;
  };

  ReadAhead(int socket, SpareCores& cores);
  void run();
  void read_batch();

  int socket_;
  SpareCores& cores_;
  Descriptor doorbell_;
  Block taken_;
  Block filling_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Block> full_;
  std::vector<Block> spare_;
  size_t bytes_held_ = 0;
  bool rung_ = false;
  bool stopping_ = false;
  bool running_ = false;
  Arrivals arrivals_;
};

}  // namespace wick
