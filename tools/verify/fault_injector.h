// Causes random faults, several at a time, within what a cluster bears: only one server's disk is old, blank
// or damaged until the cluster has had time to repair it, and servers change address one after another.
#pragma once

#include <functional>
#include <set>

#include "tools/verify/workload.h"

namespace wick::verify {

class FaultInjector {
 public:
  using CrashClients = std::function<void(const std::string& workstation)>;

  FaultInjector(Stage& stage, ServiceWorkload& services, CrashClients crash_clients);

  // Every fault has ended by the time it returns. False if the cluster did not recover.
  bool run(Duration duration, uint32_t most_rests);
  // Takes one server and one processor for longer than any call waits, and times a move meanwhile. The random
  // faults follow each other too closely to show that one alone fails no call.
  bool hold_bearable_faults();
  // Until it serves and every file has its two copies.
  bool await_wholeness();

 private:
  using Nodes = std::vector<std::string>;

  bool await(Promise promise, const std::string& what, const std::function<std::string()>& trouble);
  bool await_serving();
  bool interlude();
  void change_network_faults();
  void strike();

  Nodes victims();
  void act(Act act, const Nodes& nodes);
  void during(std::string what, const Nodes& nodes, const std::function<void()>& fault);
  void interrupt(std::string what, const Nodes& nodes, Act begin, Act end, Duration length);
  void split(const Nodes& side, double workstations_chance, Duration length);
  void retire_for(Duration length);
  void spoil_disk(Duration length);
  void cause_amnesia();
  bool move_servers();
  bool add_server();
  bool rest();

  Stage& stage_;
  Testbed& testbed_;
  ServiceWorkload& services_;
  CrashClients crash_clients_;
  Nodes servers_;
  std::set<std::string> busy_;  // The nodes that a fault is affecting now.
  size_t most_servers_;
  size_t majority_;  // The fewest servers that can be a group's.
  bool split_ = false;
  bool retiring_ = false;
  std::string spoiled_;  // The one server whose disk may be harmed.
  std::set<std::string> copied_;
};

}  // namespace wick::verify
