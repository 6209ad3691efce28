// What a job's words say of the files that it will read, whatever its program.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace wick::mount {

// Empty for a path with no slash.
std::string_view folder_of(std::string_view path);

// The word itself, or what follows the option in `-Iinclude` or `-isystem/usr/include`. Either may be empty.
std::array<std::string_view, 2> paths_in_word(std::string_view word);

struct CommandLine {
  // An absolute path at which the job sees a directory of its name space.
  struct Mount {
    std::string folder;
    std::string shows;
  };

  std::string directory;  // In its name space.
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  std::vector<Mount> mounts;

  // The absolute paths at which it sees its root.
  std::vector<std::string> roots() const;

  // The path from the root, with no slash at either end, for one that a program in `from` might open. Nothing
  // if it leads elsewhere.
  std::optional<std::string> locate(std::string_view from, std::string_view path) const;

  // Those of its words, of their parts such as FILE in `--scene=FILE`, and of its variables' values that may
  // be paths, in order.
  std::vector<std::string> paths() const;

  // Equal for the frames of one job: its words with every number left out. The numbers in folders' names tell
  // one shot from another.
  enum class Folders : uint8_t { changed, kept };
  std::string without_numbers(Folders folders = Folders::changed) const;
  // Its first 64 numbers, in a form by which the frames of one job sort.
  std::string numbers() const;
  // Equal for jobs that do the same to other files: of a file's name only the extension is left.
  std::string without_files() const;
};

}  // namespace wick::mount
