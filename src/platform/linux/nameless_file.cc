#include "platform/linux/nameless_file.h"

#include <fcntl.h>

#include <cstdlib>
#include <filesystem>

namespace wick {

Result<Descriptor> make_nameless_file(const std::string& contents) {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::temp_directory_path(error);
  std::string path = (error ? "/tmp" : folder) / "wick-output-XXXXXX";
  Descriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file) return system_error("cannot hold " + contents + " in " + path);
  unlink(path.c_str());
  return file;
}

}  // namespace wick
