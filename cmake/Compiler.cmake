if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_compile_options(-Wall -Wextra -Wpedantic -Wshadow -Werror -Wno-missing-field-initializers)
# Plans and losses must be the same on every CPU, so no multiply and add may be fused.
add_compile_options(-ffp-contract=off)

if(LAYERCAST_SANITIZE)
  add_compile_options(-fsanitize=${LAYERCAST_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -g1 -O2)
  # The check of virtual tables opens a pipe, so it fails wherever descriptors have run out.
  add_compile_options(-fno-sanitize=vptr)
  # GCC warns that ThreadSanitizer does not model the fences in Asio.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  add_link_options(-fsanitize=${LAYERCAST_SANITIZE})
endif()

# Edge counters alone, which cost so little that the tests can share the build.
if(LAYERCAST_FUZZ)
  add_compile_options(-fsanitize-coverage=inline-8bit-counters,pc-table)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
