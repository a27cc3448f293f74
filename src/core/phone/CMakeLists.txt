layercast_part(phone USES layercast::scenario)
