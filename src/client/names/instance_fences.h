// Each instance of a user's service has a fence, made of its port and its epoch. Changes carry it, and a
// successor that goes on without the instance's leave raises it first.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/directory.pb.h"
#include "wick/session.h"

namespace wick {

class Thread;

Fence instance_fence(const Port& port, uint64_t epoch);
// No processor's slot is like an instance's.
bool is_of_instance(const Fence& fence);

// The instances that somebody's changes are made for. Only for use on the loop.
class InstanceFences {
 public:
  // While it lasts, `add_own` puts more fences in the changes that the present thread sends.
  class Errand {
   public:
    Errand(InstanceFences& fences, std::function<void(InstanceFences&)> add_own);
    Errand(const Errand&) = delete;
    ~Errand() { fences_.errands_.erase(thread_); }

   private:
    InstanceFences& fences_;
    const Thread* thread_;
  };

  static InstanceFences& of(const Client& client) {
    return client.login.instances ? *client.login.instances : client.session.instances();
  }
  // Set while this system thread runs a handler. It has only that handler's instance.
  static std::shared_ptr<InstanceFences>& of_this_thread();

  // Only a port's newest instance counts, since nothing tells an older one's changes from its own.
  void add(const Fence& fence);
  void add_other_ports(const InstanceFences& others) {
    epochs_.insert(others.epochs_.begin(), others.epochs_.end());
  }
  // `find` is called for each change. For a port that has no instance here, the first that it gives counts.
  void inherit(std::function<std::vector<Fence>()> find) { find_inherited_ = std::move(find); }
  void remove(const Fence& fence);
  size_t size() const { return epochs_.size(); }
  void put_in(proto::ChangeOrigin& origin) const;

 private:
  std::map<std::pair<uint64_t, uint32_t>, uint64_t> epochs_;  // By processor and slot.
  std::map<const Thread*, std::function<void(InstanceFences&)>> errands_;
  std::function<std::vector<Fence>()> find_inherited_;
};

}  // namespace wick
