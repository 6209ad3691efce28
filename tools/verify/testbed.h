// What a trial runs on: a cluster of its own, simulated or real, and the means to harm it.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/connect/node_config.h"
#include "tools/verify/name_view.h"
#include "wick/jobs.h"

namespace wick::verify {

// Short enough that files are copied again, and reclaimed, within a trial.
inline constexpr ServerSettings kTrialSettings = {
    .retention = 5s, .repair_after = 4s, .jobs_may_use_network = true};

// Chances are from 0 to 1, for each packet.
struct NetworkFaults {
  double loss = 0;
  double duplicate = 0;
  double reorder = 0;
  double corrupt = 0;
  Duration jitter = {};
};

enum class Act : uint8_t {
  kill,
  cut_power,
  start,
  pause,
  resume,
  // These five are for a node that is down.
  change_address,
  copy_disk,
  put_copy_back,
  wipe_disk,
  damage_disk,
  // Only the simulator has these.
  stall_disk,
  fill_disk,
  free_disk,
  jump_clock,
};

// Where jobs save their outputs, in the root.
inline constexpr char kOutputs[] = "outputs";

class Testbed {
 public:
  using Witness = std::function<void(const std::string& job, uint64_t attempt)>;

  virtual ~Testbed() = default;

  // No fault touches it. Its clock times every event.
  virtual Loop& loop() = 0;
  virtual std::vector<std::string> nodes(Role role) = 0;
  virtual Login login() = 0;

  // Clients share the fate of the workstation on whose loop they run. `connect` and `mount` are for threads
  // of that loop.
  virtual Loop& loop_of(const std::string& workstation) = 0;
  virtual Result<std::unique_ptr<Session>> connect(const std::string& workstation,
                                                   SessionOptions options) = 0;
  // Null if it has none.
  virtual std::unique_ptr<NameView> mount(const std::string& workstation) = 0;

  // Each attempt of the command tells the witness of itself by a way that is not Wick's, works for that long,
  // saves its number under the job's name in `kOutputs`, and prints the number.
  virtual Command job(const std::string& name, Duration work) = 0;
  virtual void set_witness(Witness witness) = 0;

  virtual bool can(Act act) = 0;
  // An error if, say, the node turns out to have crashed by itself.
  virtual Result<void> act(Act act, const std::string& node) = 0;
  // Makes one more server and starts it. The cluster must be serving.
  virtual Result<void> add_server() = 0;
  virtual void set_network_faults(const NetworkFaults& network_faults) = 0;
  // An empty side ends the partition.
  virtual void partition(const std::vector<std::string>& side, bool one_way) = 0;

  // Empty once every node does its whole job and every group has a leader.
  virtual std::string trouble() = 0;
  virtual Result<uint64_t> files_short_of_copies() = 0;
};

}  // namespace wick::verify
