// A group of bare Raft members, with a network and disks that do only what the test tells them to.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "replica/raft/raft.h"

namespace wick::test {

class Scenario {
 public:
  using Raft = replica::Raft;
  using Side = std::set<ServerId>;

  struct Disk {
    std::vector<replica::LogRecord> records;
    bool founded = false;
    bool stalled = false;
  };

  // Founds a group of servers 1 to `size`, and runs it until server 1 leads.
  explicit Scenario(ServerId size);

  Raft& operator[](ServerId server) { return *members_.at(server); }
  Disk& disk(ServerId server) { return disks_[server]; }
  void start(ServerId server);
  void stop(ServerId server) { members_[server].reset(); }
  // Messages pass only within a side. With no sides, everywhere.
  void connect(std::vector<Side> sides = {}) { sides_ = std::move(sides); }

  // What is sent to this server from now on arrives so much later.
  void delay(ServerId server, Duration time) { delays_[server] = time; }

  // Saves and delivers until nothing is left to do, with the clock stopped.
  void settle();
  void run(Duration time);
  // What a member has to send, taken out of the network for the test to deliver or lose.
  std::vector<replica::Outgoing> intercept(ServerId server);
  void deliver(ServerId from, const std::vector<replica::Outgoing>& messages);

  Instant now() const { return now_; }
  // The member that holds a lease, or 0. Fails the test if there are two.
  ServerId leader();
  bool recovered(ServerId server) { return (*this)[server].phase() == Raft::Phase::recovered; }
  // The data of a member's entries, joined.
  std::string log(ServerId server, bool committed_only = false);
  std::string committed(ServerId server) { return log(server, true); }

 private:
  bool connected(ServerId from, ServerId to) const;
  bool serve(ServerId server);

  replica::Members founders_;
  std::map<ServerId, std::optional<Raft>> members_;
  std::map<ServerId, Disk> disks_;
  std::vector<Side> sides_;
  std::map<ServerId, Duration> delays_;
  std::multimap<Instant, std::pair<ServerId, replica::Outgoing>> delayed_;  // With their senders.
  Instant now_ = Instant() + 1h;
  uint64_t starts_ = 0;
};

}  // namespace wick::test
