layercast_part(collector USES layercast::node layercast::results layercast::standins)
