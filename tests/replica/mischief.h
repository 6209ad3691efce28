// Random faults for a rig, as many at once as the groups promise to bear: any number of crashes, pauses and
// partitions, but only one server at a time that has lost data.
#pragma once

#include <set>
#include <vector>

#include "platform/random.h"
#include "replica/rig.h"

namespace wick::test {

class Mischief {
 public:
  Mischief(Rig& rig, std::vector<sim::Machine*> clients, uint64_t seed);

  // One fault, and a random wait.
  void strike();
  // The test has already chosen the disk that this server may go back to.
  void note_remembered(ServerId server) { remembered_.insert(server); }
  void cure();

 private:
  ServerId pick();
  void restart(ServerId server);
  void partition();
  void spoil_disk(ServerId server);
  void spoil_an_acknowledgement();
  void change_roster();
  bool whole(ServerId server);

  Rig& rig_;
  std::vector<sim::Machine*> clients_;
  Random random_;
  std::set<ServerId> paused_;
  std::set<ServerId> remembered_;
  ServerId spoiled_ = 0;
  bool spoiled_for_good_ = false;
};

}  // namespace wick::test
