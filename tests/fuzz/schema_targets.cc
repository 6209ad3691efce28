// A command that passes its schema must parse, since a state machine aborts on one that does not.
#include "fuzz/targets.h"
#include "servers/directory/records.schema.h"
#include "wick/error.h"

namespace wick::fuzz {

void check_schemas(std::string_view input) {
  const auto is_known = [](std::string_view bytes) {
    return !find_unknown(schema_of<stored::DirectoryCommand>, bytes, built_versions().newest);
  };
  if (!is_known(input)) return;
  stored::DirectoryCommand command;
  WICK_CHECK(command.ParseFromArray(input.data(), static_cast<int>(input.size())));
  WICK_CHECK(is_known(command.SerializeAsString()));
}

}  // namespace wick::fuzz
