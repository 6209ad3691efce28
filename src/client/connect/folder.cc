// Finds the cluster's folder.
#include "client/connect/folder.h"

#include <cstdlib>

namespace wick {

std::optional<std::string> environment(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr || *value == '\0') return std::nullopt;
  return value;
}

Folder Folder::choose(const std::optional<std::string>& given) {
  const Path usual = environment("WICK_DIR").value_or(environment("HOME").value_or(".") + "/.wick");
  const Path chosen = given ? Path(*given) : usual;
  std::error_code error;
  const Path absolute = std::filesystem::absolute(chosen, error);
  return {error ? chosen : absolute};
}

}  // namespace wick
