#include "platform/linux/programs.h"

#include <unistd.h>

#include "platform/linux/descriptor.h"
#include "platform/linux/string_list.h"

namespace wick {
namespace {

std::filesystem::path this_program() {
  std::error_code unreadable;
  return std::filesystem::read_symlink("/proc/self/exe", unreadable);
}

}  // namespace

std::filesystem::path wick_program() {
  std::filesystem::path program = this_program();
  return program.filename() == kToolsProgram ? program.replace_filename("wick") : program;
}

Result<void> become_program(std::string_view name, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), this_program().replace_filename(name));
  const std::vector<char*> pointers = as_pointers(arguments);
  ::execv(pointers[0], pointers.data());
  return system_error("cannot start " + arguments[0] + ", which belongs beside wick");
}

}  // namespace wick
