// The directory's state machine: applies `DirectoryCommand`s on every member of a name group.
#pragma once

#include "servers/directory/name_group.h"

namespace wick::directory {

class Counter;

class Machine : public StateMachine {
 public:
  explicit Machine(NameGroup& names) : names_(names) {}

  Result<std::string> apply(Transaction& transaction, std::string_view bytes) override;
  void reload(View& view) override;

 private:
  Result<std::string> execute(Transaction& transaction, Counter& counter, std::string_view bytes);
  Result<std::string> dispatch(Transaction& transaction, const stored::DirectoryCommand& command);
  Result<std::string> perform(Transaction& transaction, const stored::DirectoryCommand::Perform& command,
                              uint32_t format);
  Result<std::string> prepare(Transaction& transaction, const stored::DirectoryCommand::Prepare& command,
                              uint32_t format);
  void finish(Transaction& transaction, const stored::PartOutcome& outcome, uint32_t format);

  NameGroup& names_;
};

}  // namespace wick::directory
