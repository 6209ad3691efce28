// One loop's senders of bulk, as they wait for room on the machine's link. Small frames never come here.
#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>
#include <memory>

#include "kernel/link/shared_link.h"
#include "wick/loop.h"

namespace wick::kernel {

class LinkTurns {
 public:
  // What a byte adds to its sender's tag.
  enum class Cost : uint8_t { between_servers = 1, little = 2, usual = 8, guess = 32 };

  class Sender : public boost::intrusive::set_base_hook<> {
   public:
    Sender(LinkTurns& turns, std::function<void()> retry) : turns_(turns), retry_(std::move(retry)) {}
    Sender(const Sender&) = delete;
    ~Sender() {
      if (is_linked()) turns_.remove(*this);
    }

    bool operator<(const Sender& other) const { return tag_ < other.tag_; }
    void charge(size_t bytes, Cost cost) {
      if (!is_linked()) tag_ += bytes * std::to_underlying(cost);
    }

   private:
    friend class LinkTurns;

    LinkTurns& turns_;
    std::function<void()> retry_;
    SharedLink::Tag tag_ = 0;
  };

  LinkTurns(Loop& loop, SharedLink::Way way);
  ~LinkTurns();

  SharedLink& link() { return *link_; }
  const std::shared_ptr<SharedLink>& shared_link() const { return link_; }
  // Before anything is sent, each loop of a kernel with several joins one link. `post` runs a task on this
  // loop, and is called on the others.
  void join(std::shared_ptr<SharedLink> link, std::function<void(Task)> post);

  // Whether it may send one burst now. If not, it is told to retry once it may. One that has little to
  // send goes out of turn, unless it is ahead of its share.
  bool admits(Sender& sender, bool has_little = false);
  // Whether it is being told that now.
  bool is_retrying(const Sender& sender) const { return retrying_ == &sender; }
  // It is told to retry in a later turn of the loop.
  void defer(Sender& sender);
  void on_receipt(const Receipt& receipt);

 private:
  void add(Sender& sender);
  void remove(Sender& sender);
  // Takes the first sender out, if its turn has come.
  Sender* take_first();
  void serve();

  Loop& loop_;
  int64_t& waits_;
  std::shared_ptr<SharedLink> link_;
  size_t seat_ = link_->join(nullptr);
  std::shared_ptr<LinkTurns*> self_;  // For tasks that may outlive it.
  boost::intrusive::multiset<Sender> waiting_;
  const Sender* retrying_ = nullptr;
  Timer soon_;
  Timer silence_;
};

}  // namespace wick::kernel
