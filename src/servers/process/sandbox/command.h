// The process that will become a job's command. It gives up every privilege ahead of time, and then waits.
#pragma once

#include <array>

#include "servers/process/plan.pb.h"
#include "servers/process/sandbox/template.h"

namespace wick::process {

struct CommandDescriptors {
  std::array<int, 3> streams;
  int plan;
  int gate;  // An eventfd, which the node raises once the command may run.
  int keeper;
  int node;
};

[[noreturn]] void await_command(const Template& shared, const CommandDescriptors& descriptors);

proto::Plan read_plan(int descriptor);

}  // namespace wick::process
