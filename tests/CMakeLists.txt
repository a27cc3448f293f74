# The tests of the whole program. Those of each part are added by layercast_part().

# They run in real time, so ctest is told how many cores to keep free for each.
function(layercast_pytest name label path)
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B -m pytest -q ${path}
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set(environment LAYERCAST=$<TARGET_FILE:layercast> LAYERCAST_BUILD=${PROJECT_BINARY_DIR})
  set_tests_properties(${name} PROPERTIES
    ENVIRONMENT "${environment}" LABELS ${label} PROCESSORS 8 TIMEOUT 900 ${ARGN})
endfunction()

file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */test_*.py)
list(FILTER files EXCLUDE REGEX "^promises/|^bugs/test_cases")
foreach(file ${files})
  cmake_path(GET file PARENT_PATH folder)
  layercast_pytest(${file} ${folder}-pytest tests/${file})
endforeach()

# With GFNI a receiver plays its phones one by one, and with the other kernels abreast.
add_test(NAME receiver-abreast COMMAND receiver_tests --gtest_filter=Receiver.*)
set_tests_properties(receiver-abreast PROPERTIES
  ENVIRONMENT LAYERCAST_KERNEL=portable LABELS receiver)

# The checker fills the machine by itself.
if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/promises)
  layercast_pytest(promises promises tests/promises RUN_SERIAL ON TIMEOUT 14400)
  add_executable(rival_simulation promises/rival_simulation.cpp)
  set_target_properties(rival_simulation PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  target_link_libraries(rival_simulation PRIVATE layercast::simulation fmt::fmt)
endif()

# So do the cases of known bugs, which share the cores out among themselves.
layercast_pytest(bugs bugs tests/bugs/test_cases.py RUN_SERIAL ON TIMEOUT 14400)

# tests/install builds this example as users do. Here it is declared for clang-tidy.
file(GLOB example CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/examples/multicast/*.cpp)
add_library(multicast_example OBJECT EXCLUDE_FROM_ALL ${example})
target_link_libraries(multicast_example PRIVATE Layercast::core)

add_subdirectory(fuzz)
